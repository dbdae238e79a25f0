#!/usr/bin/env python3
"""A node is restored from a backup, and starts two hops from n2. Just after it has met the relay, it hears nothing for 1.5 s.
From then on the links are perfect. It writes findings, which n2 gets.

Expected: `wait_received` for n2 ends, for eight records in turn within 10 s.
--control leaves the restore and the 1.5 s out.
"""

import contextlib
import os
import sys
import time

import rille

from lab import leave
from store_lab import Team

KINDS = [f"f{i}" for i in range(8)]
LINE = dict.fromkeys([("n0", "n1"), ("n1", "n0"), ("n1", "n2"), ("n2", "n1")], 1)
team = Team(3, {kind: dict(policy="all", urgency="key") for kind in KINDS}, 5_000_000)


def boot():
    team.kill("n0")
    team.start("n0", wait=False)
    return rille.Client(team.dir("n0"))


def write(client):
    return client.write_batch([(kind, "", os.urandom(3000)) for kind in KINDS])


team.start("n1", "n2", wait=False)
for fade_at in (0.3, 0.15, 0.45):
    client = boot()
    write(client)
    team.groups()
    time.sleep(0.3)
    write(client)  # The backup does not know that n2 has these.
    team.kill("n0")
    team.backup("n0")
    team.groups(team.names)
    for _ in range(12):
        receipts = write(client := boot())
    client.wait_received(receipts[-1], "n2", timeout=30)
    time.sleep(2)
    team.kill("n0")
    if "--control" not in sys.argv:
        team.restore("n0")
    team.links(LINE)
    time.sleep(6)
    (client := boot()).status()
    if "--control" not in sys.argv:
        time.sleep(fade_at)
        team.links({**LINE, ("n1", "n0"): 0})
        time.sleep(1.5)
        team.links(LINE)
    receipts, deadline, ended = write(client), time.monotonic() + 30, 0
    for receipt in receipts:
        with contextlib.suppress(TimeoutError):
            ended += client.wait_received(receipt, "n2", timeout=max(0.3, deadline - time.monotonic()))
    took = time.monotonic() - (deadline - 30)
    there = {event[0] for event in rille.Client(team.dir("n2")).subscribe(KINDS, follow=False)}
    if not all(receipt.id in there for receipt in receipts):
        leave(2, "n2 lacks the records")
    if ended < len(receipts) or took > 10:
        leave(1, f"n2 has all 8 records; {ended} waits ended in {took:.0f} s (fade at {fade_at} s)")
leave(0, "all waits have ended")
