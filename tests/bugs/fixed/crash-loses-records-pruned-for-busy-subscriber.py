"""Pruning waits for a connected subscriber that has caught up, and a crash costs only time (promises.md).

A subscriber keeps up, except that it is busy for a moment while a few findings come. Its node prunes then, and is killed.
--control: the node is not killed.
"""

import os
import time

import rille

from lab import CONTROL, need, verdict
from store_lab import Team

bulk = {"policy": "all", "urgency": "mission-critical"}
team = Team(2, {"finding": bulk, "scan": bulk}, rate=20_000_000, budget=4 << 20)
team.start("n0", "n1")
lander, rover = team.client("n0"), team.client("n1")
findings = lander.subscribe("finding")
rover.write("finding", "first", b"basalt")
findings.next(30)

receipts = [rover.write("finding", str(i), os.urandom(30_000)) for i in range(20)]
assert rover.wait_received(receipts[-1], "n0", timeout=30)


def has_pruned() -> bool:
    assert lander.wait_replicated(lander.write("scan", "", os.urandom(50_000)), timeout=30)
    with lander.subscribe("scan", follow=False) as scans:
        return not isinstance(scans.next(), rille.Record)


need(has_pruned, 60, "the node did not prune")
time.sleep(1)
if not CONTROL:
    team.kill("n0")
    team.start("n0")
rover.write("finding", "last", b"basalt")
events = [findings.next(30)]
while getattr(events[-1], "key", None) != "last":
    events.append(findings.next(30))
got = sum(isinstance(event, rille.Record) for event in events) - 1
verdict(
    got == len(receipts),
    f"the subscriber got {got} of {len(receipts)} findings, and {len(events) - got - 1} gaps",
)
