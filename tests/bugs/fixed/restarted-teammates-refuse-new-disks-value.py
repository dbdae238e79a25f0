#!/usr/bin/env python3
"""n0 writes "go" to a time-sensitive key that lives for ten minutes. Its teammates get it, and later restart. n0 gets a blank
disk and a clock that is a minute behind, writes "stop", and meets them.

Expected: once `wait_received` has said True, the teammates read "stop". --control leaves their restart out.
With --ahead n0's clock is right, and n2's is a minute ahead throughout.
"""

import signal
import sys
import time

import rille

from lab import leave
from store_lab import Team

team = Team(3, {"order": dict(policy="latest", urgency="time-sensitive", expiry="600s")})
others = ("n1", "n2")


def client(name):
    return rille.Client(team.dir(name))


def is_received(receipt):
    return all(client("n0").wait_received(receipt, name, timeout=30) for name in others)


def read(name):
    record = client(name).get("order", "k").record
    return record and record.payload


if "--ahead" in sys.argv:
    team.skew["n2"] = 60
team.start(*team.names, wait=False)
client("n2").wait_received(client("n2").write("order", "other", b""), "n0", timeout=30)
if not is_received(client("n0").write("order", "k", b"go")):
    leave(2, "the first value was not received")
time.sleep(6)

team.groups()
team.kill("n0")
team.wipe("n0")
for name in () if "--control" in sys.argv else others:
    team.kill(name, how=signal.SIGTERM)
    team.start(name, wait=False)
if "--ahead" not in sys.argv:
    team.skew["n0"] = -60
team.start("n0", wait=False)
receipt = client("n0").write("order", "k", b"stop")
team.groups(team.names)
received = is_received(receipt)

deadline = time.monotonic() + 20
while (values := [read(name) for name in team.names]) != [b"stop"] * 3 and time.monotonic() < deadline:
    time.sleep(0.5)
leave(int(values != [b"stop"] * 3), f"wait_received says {received}, and the nodes read {values}")
