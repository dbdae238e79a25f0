#!/usr/bin/env python3
"""Each bulk `all` message is saved once, and a restart repeats no transient-local history (ros2.md).

A transient-local publisher keeps its last 300 of 310 scans of 100 kB, which the node has all. It is behind a link of 16 Mbps, so the
history takes over 15 s. The bridge restarts once. Expected: the node has each scan once.
--brief: the link has 100 Mbps, and the bridge restarts again 2 s later. --control: it has 100 Mbps, and the bridge restarts once.
--frozen: the publisher is frozen for 20 s while its history is on the way.
--crowded: another publisher has since sent 17,000 messages, which is more than the bridge keeps marks of for each.
--unmarked: the marks are lost, which is as if the history were longer than that.
"""
# Variants: --brief, --frozen, --frozen --crowded, --frozen --unmarked, --brief --unmarked

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, verdict

BRIEF = "--brief" in sys.argv and not CONTROL
lander, rover = robots(2, [{"name": "/scans", "type": "finding", "qos": "transient-local"}])
lander.node.stop()
rover.start_bridge()
stored = lambda: [int(text) for text in rover.stored("finding", "/scans") if text != "other"]
scans = rover.program(udp=True).publisher("/scans", latched=True, depth=300)
scans.write(0)
need(stored, "the bridge hears the publisher")
for number in range(1, 310):
    scans.write(number, 100_000)
    time.sleep(0.01)
need(lambda: time.sleep(1) or stored() == list(range(310)), "the node has all")
if "--crowded" in sys.argv:
    other = rover.program().publisher("/scans", latched=True, depth=1000)
    for total in range(1000, 17_001, 1000):
        for _ in range(1000):
            other.write("other")
        need(
            lambda: time.sleep(0.5) or rover.stored("finding", "/scans").count("other") == total,
            "they are saved",
        )
    other.program.quit()
UNMARKED = "--unmarked" in sys.argv
rate = "100mbit" if BRIEF and not UNMARKED or CONTROL else "16mbit"
subprocess.run(f"tc qdisc add dev lo root tbf rate {rate} burst 200k limit 64m".split(), check=True)
rover.stop_bridge()
if UNMARKED:
    next(Path(os.environ["XDG_STATE_HOME"]).rglob("scans.marks")).unlink()
rover.start_bridge()
if BRIEF:
    need(lambda: rover.log.read_text().count("bridging") == 2, "the bridge starts")
    time.sleep(6 if UNMARKED else 2)
    rover.stop_bridge(), rover.start_bridge()
if "--frozen" in sys.argv and not CONTROL:
    need(lambda: rover.log.read_text().count("bridging") == 2, "the bridge starts")
    time.sleep(4)
    scans.program.process.send_signal(signal.SIGSTOP)
    # This drops what the link still holds.
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    time.sleep(20)
    scans.program.process.send_signal(signal.SIGCONT)
time.sleep(20)
scans.write(310)
need(lambda: time.sleep(1) or 310 in stored(), "a new scan is saved", 50)
verdict(
    stored() == list(range(311)),
    f"0-310 were published; the node has {spans(stored())}; log: {rover.warnings()!r}",
)
