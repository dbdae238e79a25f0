#!/usr/bin/env python3
"""A node of a connected team is soon in step, though a value that it had shown has expired while it was off.

A rover writes a value that lives for 30 s. An observer two hops away reads it, is stopped for longer than that, and starts again.
Expected: its scans are in step within half a lifetime.
--control: the observer is the rover's neighbour.
"""

import time

import record_lab as lab
from lab import need

types = [lab.kind("gate", "latest", "time-sensitive", expiry="30s")]
radio, nodes = lab.team(3, types, roles={2: "observer"})
import rille


def scan() -> tuple[int, bool]:
    values = reader.scan("gate")
    return sum(1 for _ in values), values.in_step


radio.groups(nodes) if lab.CONTROL else radio.line(*nodes)
writer, _, reader = (rille.Client(node.start().dir) for node in nodes)
need(lambda: scan() == (0, True), 30, "the team has not met")
writer.write("gate", "north", b"shut")
need(lambda: scan() == (1, True), 10, "the value has not come")
nodes[2].stop()
time.sleep(32)
nodes[2].start()
lab.until(lambda: scan() == (0, True), 15)
lab.verdict(scan() == (0, True), f"the number of values, and whether the scan is in step: {scan()}")
