#!/usr/bin/env python3
"""A subscriber that misses time-sensitive `all` records is told of a gap before the next one (P5).

n0 writes a warning, which a subscriber reads. n0 restarts and writes some that expire unread, and then one more.
The resumed subscriber must get a gap before that one.

The node takes a record for "the first after an upgrade from 0.5.0" if a 27-bit hash of any mark's boot and version happens to be
its number. That came about by itself under load. This script sets the first write's `after` so that it gets such a version, close to the present.

--control: the version is higher by one.
"""

import itertools
import time

import record_lab as lab

radio, nodes = lab.team(2, [lab.kind("warning", "all", "time-sensitive", expiry="2s")])
import rille
from rille import rille_pb2 as proto

SPREAD = 0x9E3779B97F4A7C15
n0 = nodes[0]
radio.groups(nodes)
for node in nodes:
    node.start()
assert lab.until(lambda: n0.status()["voting"], 20)
writer, reader = rille.Client(n0.dir), rille.Client(n0.dir)
first = writer.write("warning", "", b"")
start = first.version + (10_000 << 10)
hashes = ((v, (v + first.id.boot * SPREAD) * SPREAD % 2**64 >> 37) for v in itertools.count(start))
version, missed = next(pair for pair in hashes if 0 < pair[1] <= 150)
floor = proto.Floor(kind="warning", key="", origin="n0", version=version - 1 + lab.CONTROL)
writer.restore_floors(b"RF1" + proto.Floors(floors=[floor]).SerializeToString())
assert writer.write("warning", "", b"").version == floor.version + 1
with reader.subscribe("warning", follow=False) as warnings:
    assert list(warnings)[-1].version == floor.version + 1
    token = warnings.token()

n0.stop()
writer = rille.Client(n0.start().dir)
for _ in range(missed):
    writer.write("warning", "", b"missed")
time.sleep(3)
writer.write("warning", "", b"last")
events = list(reader.subscribe("warning", token=token, follow=False))
assert events[-1].payload == b"last"
lab.verdict(
    len(events) > 1, f"the subscriber has missed {missed} warnings, and is told of {len(events) - 1} gaps"
)
