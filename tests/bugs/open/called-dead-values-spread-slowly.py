"""Neighbours get each other's long-lived time-sensitive values, and a node that lacks one is not `in_step`. Model-written.

n1 has confirmed 200 values of n0. n0 rewrites random ones over links that lose 85% both ways, a third with 2 kB, and leaves. The others meet.
Expected: within 20 s each has the newest value that any of them had, or does not say `in_step`. Within 45 s all have them.
--control: n0's links lose nothing.
"""

import contextlib
import os
import random
import time

import rille

from store_lab import CONTROL, Team, now, verdict

KEYS, draw = 200, random.Random(201)
# From here on it draws the writes that first showed the bug.
draw.getrandbits(288)
team = Team(
    4,
    {"s": dict(policy="latest", urgency="time-sensitive", expiry="1h")},
    rate=1_000_000,
    broadcast=True,
    mtu=250,
)
team.start(*team.names)
time.sleep(4)
writer, others = team.client("n0"), team.names[1:]
for name in others:
    writer.wait_received(writer.write("s", f"hello{name}", b"x"), name, timeout=90)
team.groups(["n0", "n1"])
time.sleep(1)
for key in range(KEYS):
    with contextlib.suppress(rille.OverRate):
        receipt = writer.write("s", f"k{key}", b"first")
    time.sleep(0.01)
writer.wait_replicated(receipt, timeout=90)
time.sleep(1), team.groups(), time.sleep(1)
team.links({pair: 1 if CONTROL else 0.15 for name in others for pair in [("n0", name), (name, "n0")]})
for _ in range(KEYS):
    with contextlib.suppress(rille.OverRate):
        writer.write("s", f"k{draw.randrange(KEYS)}", os.urandom(draw.choice([20, 20, 2000])))
    time.sleep(0.025)
team.groups(), team.kill("n0"), time.sleep(2.5)


def view(name: str) -> tuple[dict, bool]:
    with team.client(name) as client:
        values = client.scan("s")
        return {value.key: value.version for value in values}, values.in_step


newest = {}
for name in others:
    for key, version in view(name)[0].items():
        newest[key] = max(version, newest.get(key, 0))
team.groups(others)
met = now()
while True:
    took, states = now() - met, {}
    for name in others:
        held, in_step = view(name)
        states[name] = (sum(held.get(key, 0) < version for key, version in newest.items()), in_step)
    said = f"{took:.0f} s after the meeting, the missing values and in_step are {states}"
    if all(state == (0, True) for state in states.values()):
        verdict(True, said)
    if took > 45 or (took > 20 and any(missing and in_step for missing, in_step in states.values())):
        verdict(False, said)
    time.sleep(0.5)
