#!/usr/bin/env python3
"""A teammate that has an alert and all before it on its disk confirms it, though a voter is dead.

One of three voters has died. The lander confirms the rover's alert, which lives for an hour. Both are stopped and rebooted, so neither can date it.
Expected: the lander confirms the rover's next alert. It waits for the dead voter until the first has expired.
--control: no voter has died.
"""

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
assert writer.wait_received(writer.write("alert", "", b"first"), "n1", timeout=30)
for node in nodes:
    node.stop()
for node in nodes:
    node.reboot(), node.start()
time.sleep(3)
try:
    answer = writer.wait_replicated(writer.write("alert", "", b"second"), timeout=20)
except TimeoutError:
    answer = "none in 20 s"
lab.verdict(answer is True, f"the answer to the wait: {answer}")
