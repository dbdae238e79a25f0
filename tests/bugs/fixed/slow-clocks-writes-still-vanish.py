#!/usr/bin/env python3
"""A prefix's deletion still destroys the later writes of a rover whose clock is slow, with no conflict.

The rover sleeps for 10 s, in which its clock stands still and the lander deletes `a/`. It wakes that much behind (`--1970`: in 1970), and writes `a/k`. The writer lives, keeps its disk and hears of the deletion:
- by default from the scout, whose clock is as slow, and which has met the lander in this boot;
- `--set-at-boot`: from the lander, in its next boot, with a right clock. In the slow boot the scout, whose clock is right, has confirmed the write;
- `--deleter-sleeps`: from the lander, which has slept as long as the rover, and whose clock has stood still too.
Expected: once all have met, each node has `a/k` as a value or a conflict. With `--control` the slow rover hears of it from the lander, whose clock is right.
"""
# Variants: --set-at-boot, --1970
# Open variants: --deleter-sleeps

import sys
import time

import lab
from values_lab import Team, need, until

KIND, SLOW = "map.coarse", -int(time.time()) + 1000 if "--1970" in sys.argv else -10
team = Team(["lander", "rover", "scout"])
lander, rover, scout = team.start()


def wake(node, clock):
    node.stop()
    node.clock = clock
    node.start()


def has(node):
    with node.client() as client:
        read = client.get(KIND, "a/k")
    return "value" if read.record else "conflict" if read.conflict else None


team.groups()
rover.stop()
time.sleep(8)
with lander.client() as client:
    client.delete_prefix(KIND, "a/")
    client.write(KIND, "end", b"x")
time.sleep(2)
rover.clock = SLOW
rover.start()
client = rover.client()
receipt = client.write(KIND, "a/k", b"later")
if "--set-at-boot" in sys.argv:
    team.groups([rover, scout])
    assert client.wait_replicated(receipt, timeout=20)
    team.groups()
    wake(rover, SLOW if lab.CONTROL else 0)
    team.groups([rover, lander])
elif "--deleter-sleeps" in sys.argv:
    lander.stop()
    time.sleep(-SLOW)
    lander.clock = 0 if lab.CONTROL else SLOW
    lander.start()
    team.groups([rover, lander])
else:
    wake(scout, SLOW)
    team.groups([lander, scout])
    need(lambda: scout.value(KIND, "end"), 90, "the scout did not get the deletion")
    team.groups([rover, lander if lab.CONTROL else scout])
need(lambda: rover.value(KIND, "end"), 90, "the rover did not get the deletion")
time.sleep(2)
team.join()
until(lambda: all(map(has, team.nodes)), 12)
shown = [has(node) for node in team.nodes]
lab.verdict(
    all(shown), f"the nodes have {shown}; the wait gives {client.wait_replicated(receipt, timeout=10)}"
)
