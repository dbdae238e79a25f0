#!/usr/bin/env python3
"""`latest` never regresses, and killing a node costs time, never a right answer.

n0 restarts, which puts its versions a few seconds ahead, and writes a time-sensitive key. A subscriber on n2 gets that value, and n2 is
killed at once. n0 leaves, and n1, which has heard nothing of this, writes the key with a lower version. n2 starts again. While n0's value
still lives, `get` on n2 (a new client, so without floors) gives n1's lower value as the winner.
--control: n2 is not killed.
"""

import time

from store_lab import CONTROL, Team, verdict

fell, tried = [], 0
for _ in range(5):
    team = Team(3, {"target": {"policy": "latest", "urgency": "time-sensitive", "expiry": "10s"}})
    team.start(*team.names)
    time.sleep(12)
    team.groups(["n0", "n2"])
    team.client("n0").write("target", "other", b"x")
    time.sleep(0.3)
    team.kill("n0")
    team.start("n0")
    first, second = team.client("n0"), team.client("n1")
    second.status()
    seen = team.client("n2").subscribe("target", now=True)
    first.write("target", "other", b"y")
    while seen.next(5).payload != b"y":
        pass
    time.sleep(0.4)
    first.write("target", "goal", b"winner")
    while (winner := seen.next(5)).key != "goal":
        pass
    if not CONTROL:
        team.kill("n2")
    team.groups(["n1", "n2"])
    if not CONTROL:
        team.start("n2")
    reader, has_tried = team.client("n2"), False
    for _ in range(6):
        time.sleep(0.15)
        has_tried |= second.write("target", "goal", b"loser").version < winner.version
        time.sleep(0.1)
        value = reader.get("target", "goal")
        if value.record and value.record.version < winner.version and not winner.is_expired():
            fell.append((winner.version - value.record.version) / 1024)
            print(
                f"the subscriber had {winner.payload}; get gives {value.record.payload}, {fell[-1]:.0f} ms lower, in_step {value.in_step}"
            )
            break
    tried += has_tried
    team.end()
verdict(
    not fell, f"the winner fell in {len(fell)} of 5 teams ({tried} had a later write with a lower version)"
)
