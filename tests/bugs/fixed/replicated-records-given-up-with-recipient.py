#!/usr/bin/env python3
"""n0 saves five samples for n1 out of range, restarts, and replicates them. For a while the type's `to` then
names only n0, which prunes for room. At last `to` names n1 and n2. n1 holds the samples throughout.

Expected: the waits for the samples still succeed, and n2 gets them from n1.
--control leaves the restart out.
"""

import os
import re
import signal
import sys
import time

import rille

from lab import leave
from store_lab import Team

TYPES = {"sample": dict(policy="all", urgency="key", to=["n1"])}
team = Team(3, TYPES, 10_000_000, top='disk_budget = "4 MiB"')


def address(*names):
    for name in team.names:
        team.kill(name, how=signal.SIGTERM)
        file = team.dir(name) / "team.toml"
        to = ", ".join(f'"{name}"' for name in names)
        file.write_text(re.sub(r"to = \[.*\]", f"to = [{to}]", file.read_text()))
        team.start(name, wait=False)


def count_samples(name):
    events = rille.Client(team.dir(name)).subscribe("sample", follow=False)
    return sum(isinstance(event, rille.Record) and event.key == "early" for event in events)


# Only n0 is short of room. The others would prune the samples before they are counted.
for name in ("n1", "n2"):
    file = team.dir(name) / "team.toml"
    file.write_text(file.read_text().replace("4 MiB", "64 MiB"))
team.groups()
team.start(*team.names, wait=False)
writer = rille.Client(team.dir("n0"))
receipts = [writer.write("sample", "early", os.urandom(1000)) for _ in range(5)]
if "--control" not in sys.argv:
    team.kill("n0", how=signal.SIGTERM)
    team.start("n0", wait=False)
team.groups(team.names)
if not all(writer.wait_replicated(receipt, timeout=30) for receipt in receipts):
    leave(2, "the samples were not replicated")

address("n0")
deadline = time.monotonic() + 120
while time.monotonic() < deadline:
    try:
        writer.write("sample", "filler", os.urandom(50_000))
    except rille.DiskFull:
        time.sleep(0.1)
    if not count_samples("n0"):
        break
else:
    leave(2, "n0 has not pruned")

# n2 is kept from n0 until it has met n1, or it could rightly skip what its only neighbour has pruned.
team.groups()
address("n1", "n2")
team.groups(["n0", "n1"], ["n1", "n2"])
last = writer.write("sample", "last", b"")
if not all(writer.wait_received(last, name, timeout=90) for name in ("n1", "n2")) or count_samples("n1") < 5:
    leave(2, "the stream does not flow, or n1 lacks the samples")
team.groups(team.names)
replicated = sum(writer.wait_replicated(receipt, timeout=30) for receipt in receipts)
received = sum(writer.wait_received(receipt, "n1", timeout=30) for receipt in receipts)
there = count_samples("n2")
leave(
    int(min(replicated, received, there) < 5),
    f"n1 has all 5 samples; {replicated} count as replicated, {received} as received by n1, and n2 gets {there}",
)
