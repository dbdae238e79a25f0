#!/usr/bin/env python3
"""n0 saves five samples for n1 out of range. For a while the type's `to` names only n0, which prunes for room.
Then `to` names n1 again, which is connected to n0 through n2 for good.

Expected: `wait_replicated` for a sample ends, as `wait_received` does.
--held: n1 has got the samples from a carrier first, so the waits should succeed. Otherwise they should expire.
--control puts n1 in n0's own range.
"""

import os
import re
import signal
import sys
import time

import rille

from lab import leave
from store_lab import Team

TYPES = {"sample": {"policy": "all", "urgency": "key", "to": ["n1"]}}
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


def outcome(wait, *args, timeout):
    try:
        return wait(*args, timeout=timeout)
    except TimeoutError:
        return "open"


for name in ("n1", "n2"):
    file = team.dir(name) / "team.toml"
    file.write_text(file.read_text().replace("4 MiB", "64 MiB"))
team.groups()
team.start(*team.names, wait=False)
writer = rille.Client(team.dir("n0"))
receipts = [writer.write("sample", "early", os.urandom(1000)) for _ in range(5)]
if "--held" in sys.argv:
    team.groups(["n0", "n2"])
    time.sleep(4)
    team.groups(["n1", "n2"])
    time.sleep(4)
    team.groups()
    if count_samples("n1") < 5:
        leave(2, "the samples were not carried")

address("n0")
deadline = time.monotonic() + 120
while count_samples("n0"):
    if time.monotonic() > deadline:
        leave(2, "n0 has not pruned")
    try:
        writer.write("sample", "filler", os.urandom(50_000))
    except rille.DiskFull:
        time.sleep(0.1)

address("n1")
team.groups(*([team.names] if "--control" in sys.argv else [["n0", "n2"], ["n2", "n1"]]))
last = writer.write("sample", "last", b"")
if outcome(writer.wait_replicated, last, timeout=90) is not True:
    leave(2, "the stream does not flow")
replicated = outcome(writer.wait_replicated, receipts[0], timeout=65)
received = outcome(writer.wait_received, receipts[0], "n1", timeout=20)
leave(
    int(replicated == "open"),
    f"n1 has {count_samples('n1')} samples; wait_received: {received}; wait_replicated: {replicated}",
)
