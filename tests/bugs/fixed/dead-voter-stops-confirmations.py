#!/usr/bin/env python3
"""A teammate that has an alert and all before it on its disk confirms it, though a voter is dead.

One of three voters has died. The lander confirms the rover's alert, which lives for an hour. Both are stopped and rebooted, so neither can date it.
Expected: the lander confirms the rover's next alert.
--unsent: the rover writes the first alert out of range. The lander then waits for the dead voter until that has expired.
--control: no voter has died.
"""
# Open variants: --unsent

import sys
import time

import record_lab as lab
from lab import need

radio, nodes = lab.team(3, [lab.kind("alert", "all", "time-sensitive", expiry="1h")])
import rille

radio.groups(nodes)
writer = rille.Client(nodes[0].dir)
for node in nodes:
    node.start()
need(lambda: all(node.status()["voting"] for node in nodes), 30, "the team has not met")
if not lab.CONTROL:
    nodes.pop().kill()
if "--unsent" in sys.argv:
    radio.groups()
    writer.write("alert", "", b"first")
else:
    assert writer.wait_received(writer.write("alert", "", b"first"), "n1", timeout=30)
for node in nodes:
    node.stop()
radio.groups(nodes)
for node in nodes:
    node.reboot(), node.start()
time.sleep(3)
try:
    answer = writer.wait_replicated(writer.write("alert", "", b"second"), timeout=20)
except TimeoutError:
    answer = "none in 20 s"
lab.verdict(answer is True, f"the answer to the wait: {answer}")
