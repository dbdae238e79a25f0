#!/usr/bin/env python3
"""Each bulk `all` message is saved once, and a restart repeats no transient-local history (ros2.md).

A volatile topic's bridge restarts, and misses two of 300 scans. The topic then becomes transient-local, and the last 290 take over 12 s
to come again. The node's log lacks those two. Expected: it gets no scan twice. --control: the bridge misses none.
"""

import subprocess
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, verdict

lander, rover = robots(2, [{"name": "/scans", "type": "finding", "qos": "reliable"}])
lander.node.stop()
stored = lambda: [int(text) for text in rover.stored("finding", "/scans")]
rover.start_bridge()
scans = rover.program(udp=True).publisher("/scans", latched=True, depth=290)
need(lambda: scans.matched, "the publisher finds the bridge", 60)
time.sleep(2)


def publish(numbers: range) -> None:
    for number in numbers:
        scans.write(number, 100_000)
        time.sleep(0.03)
    need(lambda: len(scans.wrote) == numbers.stop, "the program publishes")


publish(range(20))
need(lambda: 19 in stored(), "the first are saved")
if CONTROL:
    publish(range(20, 22))
else:
    rover.stop_bridge()
    need(lambda: not scans.matched, "the bridge has gone")
    publish(range(20, 22))
    rover.start_bridge()
    need(lambda: scans.matched, "the bridge is back", 60)
    time.sleep(2)
publish(range(22, 300))
need(lambda: time.sleep(1) or 299 in stored(), "the others are saved", 90)
before = stored()
assert (20 in before) == CONTROL
rover.stop_bridge()
rover.file.write_text(rover.file.read_text().replace("reliable", "transient-local"))
subprocess.run("tc qdisc add dev lo root tbf rate 12mbit burst 200k limit 64m".split(), check=True)
rover.start_bridge()
time.sleep(30)
subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
scans.write(300)
need(lambda: time.sleep(1) or 300 in stored(), "a new scan is saved", 90)
verdict(stored() == [*before, 300], f"the node had {spans(before)}, and has {spans(stored())}")
