"""A rover loses its disk. A Python program on the base has its first new alert, and stores its token. The base is then paused, and is sent the old alerts.

They must come with `is_late`. To a subscription that resumes from that token they come with no mark, as if they were the newest.
With --control, the base is not paused.
"""

import signal
import time

import rille

from lab import CONTROL, drain, need, verdict
from record_lab import kind, team, texts

radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="1h")])
base, carrier, rover = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
writer, reader = rille.Client(rover.dir), rille.Client(base.dir)
assert writer.wait_received(writer.write("alert", "", b"first"), base.name, timeout=30)
radio.groups([carrier, rover])
time.sleep(1)
for number in range(3):
    assert writer.wait_received(writer.write("alert", "", b"old-%d" % number), carrier.name, timeout=30)
time.sleep(3)

rover.stop()
rover.wipe()
radio.groups([base, rover])
rover.start()
assert writer.wait_received(writer.write("alert", "", b"new"), base.name, timeout=30)
stayed = reader.subscribe("alert")
assert texts(stayed, 1) == ["first", "gap", "new"]
token = stayed.token()

if not CONTROL:
    base.process.send_signal(signal.SIGSTOP)
radio.groups(nodes)
time.sleep(10)
base.process.send_signal(signal.SIGCONT)
kept_open = [record.is_late for record in drain(stayed, 4)]
resumed = [record.is_late for record in drain(reader.subscribe("alert", token=token), 2)]
need(lambda: kept_open == [True] * 3, 0, f"the open subscription got {kept_open}")
verdict(resumed == kept_open, f"is_late of the old alerts: {kept_open} when open, {resumed} from the token")
