"""Six rovers survey a branching tube: `python examples/survey/survey.py`

It runs eight real nodes under `rille up`. Links follow the rovers' places, and each rover loses its power for
10 s in 45. It fails unless each segment is surveyed exactly once.
"""

import argparse
import itertools
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import picture
import tube

import rille

HERE = Path(__file__).parent
ROVERS = [f"rover-{number}" for number in range(1, 7)]
NODES = ["lander-a", "lander-b", *ROVERS]
CYCLE, AWAKE, LIMIT = 45, 35, 600


class Team:
    """The nodes, their radio, and the rovers' programs."""

    def __init__(self, program: str, folder: Path, seed: int) -> None:
        self.folder = folder / "team"
        command = [program, "up", str(HERE / "survey.toml"), "--dir", str(self.folder), "--seed", str(seed)]
        with (folder / "log").open("w") as log:
            self._up = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True)
        self._programs: dict[str, subprocess.Popen[str]] = {}
        self._cut: set[tuple[str, str]] = set()

    def tell(self, line: str) -> None:
        print(line, file=self._up.stdin, flush=True)

    def power(self, rover: str, is_on: bool) -> None:
        program = self._programs.get(rover)
        if program and program.poll() is not None:
            sys.exit(f"the program of {rover} has failed")
        if is_on and not program:
            self.tell(f"wake {rover}")
            self._programs[rover] = subprocess.Popen(
                [sys.executable, HERE / "explorer.py", self.folder / rover], text=True
            )
        elif program and not is_on:
            program.kill()
            self._programs.pop(rover).wait()
            self.tell(f"sleep {rover}")

    def follow_places(self) -> None:
        places = {node: tube.Body(self.folder / node).place for node in NODES}
        for pair in itertools.combinations(NODES, 2):
            is_far = tube.distance(places[pair[0]], places[pair[1]]) > tube.RANGE
            if is_far != (pair in self._cut):
                self._cut ^= {pair}
                self.tell(f"{'cut' if is_far else 'join'} {' '.join(pair)}")

    def findings(self, rover: str) -> list[str]:
        """Ends the rover's work, and gives the segments that its own disk says it has surveyed."""
        self.power(rover, False)
        self.tell(f"wake {rover}")
        with rille.Client(self.folder / rover, patience=60) as client:
            events = client.subscribe("finding", follow=False)
            return [it.key for it in events if isinstance(it, rille.Record) and it.id.origin == rover]

    def close(self) -> None:
        for process in [*self._programs.values(), self._up]:
            process.terminate()
            process.wait()


def play(team: Team, seed: int) -> float:
    """Gives the seconds until a lander has heard of each segment."""
    with rille.Client(team.folder / "lander-a", patience=60) as lander:
        lander.my_tasks(timeout=60)
        start, phase, known = time.monotonic(), random.Random(seed).uniform(0, CYCLE), 0
        while (seconds := time.monotonic() - start) < LIMIT and known < len(tube.segments()):
            for number, rover in enumerate(ROVERS):
                team.power(rover, (seconds + phase + number * CYCLE / len(ROVERS)) % CYCLE < AWAKE)
            team.follow_places()
            before, known = known, len(list(lander.scan("surveyed")))
            if known > before:
                print(f"{seconds:3.0f} s: the lander knows {known} segments", flush=True)
            time.sleep(0.2)
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rille", default="rille", help="the program")
    parser.add_argument("--seed", type=int, default=1, help="for the radio's losses and the power cuts")
    parser.add_argument("--picture", type=Path, default=Path("survey.svg"), help="where to draw the result")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Team(arguments.rille, Path(folder), arguments.seed)) as team,
    ):
        seconds = play(team, arguments.seed)
        surveys = [(segment, rover) for rover in ROVERS for segment in team.findings(rover)]
    counts = Counter(segment for segment, _ in surveys)
    twice = sum(count > 1 for count in counts.values())
    result = (
        f"{len(counts)} of {len(tube.segments())} segments surveyed in {seconds:.0f} s, {twice} of them twice"
    )
    arguments.picture.write_text(picture.draw(dict(surveys), ROVERS, result))
    print(f"{result}: see {arguments.picture}")
    sys.exit(counts != Counter(tube.segments()))


if __name__ == "__main__":
    main()
