#!/usr/bin/env python3
"""A node that wakes alone on an intact disk answers reads at once, and a token resumes exactly across a restart.

A program on n0 follows `finding`. n0 writes one finding that n1 gets, and one out of range, and loses its disk. n1 refills it,
and the team is level and stays so for 10 s. A second program then reads all of `map`, and stores its token.
Later n0 stops cleanly and wakes alone. It must answer a read of `map`, and that token must give nothing.

--control: the first program has ended before the disk is lost.
"""

import time

import record_lab as lab
from lab import drain, need

radio, nodes = lab.team(3, [lab.kind("finding", "all", "mission-critical"), lab.kind("map", "latest", "key")])
import rille

n0, n1, _ = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
writer, other = rille.Client(n0.dir), rille.Client(n1.dir)
follower = rille.Client(n0.dir).subscribe("finding")
for tile in range(5):
    assert other.wait_received(other.write("map", str(tile), b"tile"), "n0", timeout=30)
assert writer.wait_replicated(writer.write("finding", "", b"shared"), timeout=30)
radio.set([])
writer.write("finding", "", b"lost")
assert len(drain(follower)) == 2
if lab.CONTROL:
    follower.close()

n0.kill()
n0.wipe()
n0.start()
drain(follower, 2)
radio.groups(nodes)
need(lambda: (status := n0.status())["in_step"] and not status["catching_up"], 60, "n0 has not caught up")
drain(follower)
time.sleep(10)
with rille.Client(n0.dir) as reader, reader.subscribe("map", follow=False) as tiles:
    assert len(list(tiles)) == 5 and reader.get("map", "0").record
    token = tiles.token()

radio.set([])
n0.stop()
n0.start()
drain(follower, 2)
time.sleep(10)
with rille.Client(n0.dir) as reader:
    again = len(list(reader.subscribe("map", token=token, follow=False)))
    try:
        answer = reader.get("map", "0").record.payload
    except rille.CatchingUp as refusal:
        answer = refusal
lab.verdict(
    answer == b"tile" and not again,
    f"10 s after a clean restart, a read gives {answer!r}, and the token repeats {again} of 5 values",
)
