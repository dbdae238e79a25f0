"""Reads a file from `wifi.py --trace`, and says which broadcasts each node lost to which."""

import bisect
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

LARGE_BYTES = 750


class Frame(NamedTuple):
    start: float
    end: float
    sender: int
    kind: str


def main(path: Path) -> None:
    frames, intact = [], defaultdict[tuple[int, int], list[float]](list)
    for what, at, node, *rest in map(str.split, path.read_text().splitlines()):
        if what == "send":
            kind = "large" if int(rest[0]) >= LARGE_BYTES else "small"
            frames.append(Frame(float(at), float(at) + float(rest[1]), int(node), kind))
        elif what == "intact":
            intact[int(node), int(rest[0])].append(float(at))
    print(
        "| listener | frames | sent | collided | with a large frame | with small ones only | while it sent |"
    )
    print("| --- " * 7 + "|")
    for listener in sorted({listener for _, listener in intact}):  # the links must not change during the run
        near = [frame for frame in frames if frame.sender == listener or (frame.sender, listener) in intact]
        counts = defaultdict[str, Counter[str]](Counter)
        for index, frame in enumerate(near):
            if frame.sender == listener:
                continue
            counts[frame.kind]["sent"] += 1
            times = intact[frame.sender, listener]
            if bisect.bisect(times, frame.end - 1e-4) < bisect.bisect(times, frame.end + 1e-4):
                continue
            around = near[max(0, index - 20) : index] + near[index + 1 : index + 20]
            overlaps = [other for other in around if other.start < frame.end and frame.start < other.end]
            causes = {"own" if other.sender == listener else other.kind for other in overlaps}
            counts[frame.kind].update(["lost", next((c for c in ("own", "large") if c in causes), "small")])
        for kind, count in sorted(counts.items()):
            shares = [f"{count[key] / count['sent']:.0%}" for key in ("lost", "large", "small", "own")]
            print("| " + " | ".join([str(listener), kind, str(count["sent"]), *shares]) + " |")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
