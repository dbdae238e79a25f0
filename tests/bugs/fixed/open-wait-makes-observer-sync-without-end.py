"""No fault. A rover has only an operator's laptop in range, which is an observer. It waits until an alert is replicated.

The laptop needs to save the alert once. It syncs its disk nine times a second, for as long as the wait is open.
With --control, the laptop is a relay.
"""

import contextlib
import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team

role = "relay" if CONTROL else "observer"
radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="1h")], roles={1: role})
rover, laptop, base = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: rover.status().get("voting"), 60, "the rover does not vote")
base.stop()
client = rille.Client(rover.dir)
receipt = client.write("alert", "", b"rockfall")
time.sleep(3)
before = laptop.status()["counters"]["commits"]
with contextlib.suppress(TimeoutError):
    client.confirm(receipt, timeout=15)
commits = laptop.status()["counters"]["commits"] - before
verdict(commits < 15, f"the {role} made {commits} commits in 15 s, for one alert")
