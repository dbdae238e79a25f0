"""A scenario file and a seed, expanded into link schedules and a list of writes. Pure and repeatable."""

import bisect
import itertools
import random
import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from recordings import tiles

Table = dict[str, Any]
Pair = tuple[int, int]
Span = tuple[float, float]

# Random bytes before a recorded tile, as a stamp would be. They tell equal tiles apart.
STAMP_BYTES = 8

RADIO_DEFAULTS: Table = {
    "rate_bps": 1_000_000,
    "mtu": 1500,
    "frame_overhead_us": 800,
    "queue_frames": 64,
    "loss": 0.10,
    "loss_burst": 1.0,
    "broadcast": True,
    "unicast_retries": 3,
}


class Write(NamedTuple):
    """A record that an application is to write."""

    id: str
    at: float
    type: str
    key: int
    size: int
    backlog: bool
    cells: bytes = b""  # What follows the random bytes.


def seconds(text: str) -> float:
    match = re.fullmatch(r"(-?[\d.]+)(ms|s|m|h)", text)
    if not match:
        raise SystemExit(f"the rig reads durations of one unit, such as 250ms or 20m, not {text!r}")
    return float(match[1]) * {"ms": 1e-3, "s": 1, "m": 60, "h": 3600}[match[2]]


def address(node: int) -> str:
    return f"10.200.0.{node + 1}"


def is_urgent(kind: Table) -> bool:
    return bool(kind["urgency"] == "time-sensitive")


def pair_of(a: int, b: int) -> Pair:
    return (a, b) if a < b else (b, a)


class Scenario:
    """Nodes are indexes. Before time 0 (the warm-up) all are awake and there are no outages."""

    def __init__(self, path: Path, seed: int | None = None, duration: float | None = None) -> None:
        self.raw = raw = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        self.name: str = raw["name"]
        self.seed: int = raw.get("seed", 1) if seed is None else seed
        self.duration = duration or seconds(raw["duration"])
        self.radio: Table = RADIO_DEFAULTS | raw.get("radio", {})
        self.names: list[str] = [node["name"] for node in raw["node"]]
        self.nodes = range(len(self.names))
        self.types: dict[str, Table] = {kind["name"]: kind for kind in raw.get("type", [])}
        self.loads: list[Table] = raw.get("load", [])
        self.recordings = {
            load["type"]: tiles(load["recording"]) for load in self.loads if "recording" in load
        }
        if (
            raw.get("fault")
            or any(load.get("history") or load.get("shared_keys") for load in self.loads)
            or any("rate_bps" in topology for topology in raw.get("topology", []))
        ):
            raise SystemExit("the rig does not play faults, history, shared_keys or changes of rate")
        # Each schedule is a sorted list of flips, starting from "on".
        self.sleeps = [self._sleeps(node.get("sleep")) for node in raw["node"]]
        self.pairs = list(itertools.combinations(self.nodes, 2))
        self.outages = {pair: self._outages(pair) for pair in self.pairs}
        self.topologies = [(seconds(table["at"]), self._links(table)) for table in raw.get("topology", [])]
        if not self.topologies or self.topologies[0][0] > 0:
            self.topologies.insert(0, (0, self._links({"groups": [self.names]})))
        self.moves = [at for at, _ in self.topologies[1:]]

    def rng(self, *purpose: object) -> random.Random:
        return random.Random(repr((self.seed, *purpose)))

    def _sleeps(self, sleep: Table | None) -> list[float]:
        flips: list[float] = []
        if sleep:
            at = seconds(sleep["first"])
            while at < self.duration:
                flips += [at, at + seconds(sleep["for"])]
                at += seconds(sleep["every"])
        return flips

    def _outages(self, pair: Pair) -> list[float]:
        outages = self.raw.get("outages")
        if not outages or outages["up"] >= 1:
            return []
        rng = self.rng("outages", pair if outages["scope"] == "link" else "mesh")
        mean_up = seconds(outages["mean_up"])
        mean = {True: mean_up, False: mean_up * (1 - outages["up"]) / outages["up"]}
        up = rng.random() < outages["up"]
        flips = [] if up else [0.0]
        at = mean[up] * rng.uniform(0.25, 1.75) * rng.random()  # time 0 falls inside a period
        while at < self.duration:
            flips.append(at)
            up = not up
            at += mean[up] * rng.uniform(0.25, 1.75)
        return flips

    def _links(self, topology: Table) -> dict[Pair, float]:
        """The loss of each link that is in range."""
        links = {
            pair: self.radio["loss"]
            for group in topology["groups"]
            for pair in itertools.combinations(sorted(map(self.names.index, group)), 2)
        }
        for entry in topology.get("loss", []):
            if (pair := pair_of(*map(self.names.index, entry["between"]))) in links:
                links[pair] = entry["loss"]
        return links

    def awake(self, node: int, at: float) -> bool:
        return bisect.bisect(self.sleeps[node], at) % 2 == 0

    def loss(self, a: int, b: int, at: float) -> float | None:
        """The loss rate between a and b, or None while that link is unusable."""
        pair = pair_of(a, b)
        if (
            a == b
            or bisect.bisect(self.outages[pair], at) % 2
            or not (self.awake(a, at) and self.awake(b, at))
        ):
            return None
        return self.topologies[bisect.bisect(self.moves, at)][1].get(pair)

    def any_usable(self, pairs: Sequence[Pair], at: float) -> bool:
        return any(self.loss(a, b, at) is not None for a, b in pairs)

    def usable(self, pairs: Sequence[Pair]) -> list[Span]:
        """The merged spans of the run in which any of these links is usable."""
        cuts = {0, self.duration, *self.moves}
        for a, b in pairs:
            cuts.update(self.outages[pair_of(a, b)], self.sleeps[a], self.sleeps[b])
        spans: list[Span] = []
        for start, end in itertools.pairwise(sorted(cut for cut in cuts if cut <= self.duration)):
            if self.any_usable(pairs, (start + end) / 2):
                spans.append((spans.pop()[0] if spans and spans[-1][1] == start else start, end))
        return spans

    def writes(self, node: int) -> list[Write]:
        """Everything that `node` writes, in order of time."""
        writes = []
        for number, load in enumerate(self.loads):
            if self.names[node] not in load["nodes"]:
                continue
            if "recording" in load:
                writes += self._replay(load, number, node)
                continue
            rng = self.rng("load", number, node)
            backlog = load.get("backlog", 0)
            times = [0.0] * backlog + [at for at in self._arrivals(load, rng) if self.awake(node, at)]
            low, high = load["bytes"] if isinstance(load["bytes"], list) else [load["bytes"]] * 2
            keys = range(load.get("keys", 1))
            weights = list(itertools.accumulate((key + 1) ** -load.get("zipf", 0) for key in keys))
            for index, at in enumerate(times):
                key, size = rng.choices(keys, cum_weights=weights)[0], rng.randint(low, high)
                writes.append(Write(f"{node}.{number}.{index}", at, load["type"], key, size, index < backlog))
        return sorted(writes, key=lambda write: write.at)

    def _replay(self, load: Table, number: int, node: int) -> list[Write]:
        """Each writer drives another stretch of the recording."""
        start = load["nodes"].index(self.names[node]) * seconds(load["stagger"])
        return [
            Write(
                f"{node}.{number}.{index}",
                at - start,
                load["type"],
                key,
                STAMP_BYTES + len(cells),
                False,
                cells,
            )
            for index, (at, key, cells) in enumerate(self.recordings[load["type"]])
            if 0 <= at - start < self.duration and self.awake(node, at - start)
        ]

    def _arrivals(self, load: Table, rng: random.Random) -> list[float]:
        if "every" not in load:
            return []
        gap, periodic = seconds(load["every"]), load.get("arrivals") == "periodic"
        at = seconds(load.get("from", "0s")) + (rng.uniform(0, gap) if periodic else rng.expovariate(1 / gap))
        end = min(self.duration, seconds(load["until"])) if "until" in load else self.duration
        times = []
        while at < end:
            times.append(at)
            at += gap if periodic else rng.expovariate(1 / gap)
        return times

    def payload(self, write: Write) -> bytes:
        return self.rng("payload", write.id).randbytes(write.size - len(write.cells)) + write.cells
