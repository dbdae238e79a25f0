"""A branching lava tube, and a rover's body in it. A real robot has drivers in place of this.

A segment's name is its path from the entrance, which is "". `t` goes on along the trunk, and `a` and `b` turn
off or go deeper.
"""

import random
import time
from pathlib import Path

DRIVE_SECONDS, SURVEY_SECONDS = 0.4, 2.0
RANGE = 3
"""A radio reaches so many segments."""
FIRST = "t"


def onward(segment: str) -> list[str]:
    """The segments that a survey of this one finds."""
    side = segment.lstrip("t")
    if not side:
        return [segment + turn for turn in {2: "ta", 3: "tb", 4: "a"}.get(len(segment), "t")]
    return [] if len(side) == 9 else [segment + turn for turn in ("ab" if len(side) in (3, 6) else "a")]


def segments(start: str = FIRST) -> list[str]:
    return [start, *(segment for first in onward(start) for segment in segments(first))]


def distance(one: str, other: str) -> int:
    shared = sum(other.startswith(one[: end + 1]) for end in range(len(one)))
    return len(one) + len(other) - 2 * shared


class Body:
    """Its place is in a file, which outlasts the program and tells the radio who is in range."""

    def __init__(self, node: Path) -> None:
        self.name, self._file = node.name, node.with_suffix(".place")

    @property
    def place(self) -> str:
        return self._file.read_text() if self._file.exists() else ""

    def drive(self, goal: str) -> None:
        """Takes the time of one segment at least."""
        while True:
            time.sleep(DRIVE_SECONDS)
            place, draft = self.place, self._file.with_suffix(".draft")
            draft.write_text(goal[: len(place) + 1] if goal.startswith(place) else place[:-1])
            draft.replace(self._file)
            if self.place == goal:
                return

    def survey(self) -> tuple[list[bytes], list[str]]:
        """Gives four map tiles, and the segments that lead on from here."""
        time.sleep(SURVEY_SECONDS)
        cells = b"\x00\x00\x00\x00\x00\x00\x64\xff"
        return [bytes(random.choices(cells, k=64 * 64)) for _ in range(4)], onward(self.place)
