#!/usr/bin/env python3
"""A subscriber that is there all along must not end on a message that the topic has replaced.

Two programs publish on the transient-local /map: A "1", B "2", and two seconds later A "3". The teammate's node is off for the
last two. Expected: its subscriber ends with "3". With --control the node stays on. With --restart it stays on, and its bridge is
restarted afterwards. With --freeze, B is stopped afterwards for longer than its lease, and a late subscriber must then get both messages.
"""
# Variants: --freeze, --restart

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, until, verdict

RESTART, FREEZE = (not CONTROL and option in sys.argv for option in ("--restart", "--freeze"))
is_off = not (CONTROL or RESTART or FREEZE)
lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
heard = lander.program().subscriber("/n1/map", latched=True)
a, b = (rover.program(udp=FREEZE).publisher("/map", latched=True, depth=1) for _ in "ab")
a.write(1)
need(lambda: heard.got and b.matched, "the first message arrives")
if is_off:
    lander.node.process.terminate(), lander.node.process.wait()
for publisher, text in ((b, "2"), (a, "3")):
    publisher.write(text)
    time.sleep(2)
if is_off:
    lander.node.start()
need(lambda: "3" in heard.texts, "the last message arrives")
if RESTART:
    lander.stop_bridge(), lander.start_bridge()
if FREEZE:
    b.program.signal(signal.SIGSTOP), time.sleep(LEASE + 5), b.program.signal(signal.SIGCONT)
time.sleep(10)
late = lander.program().subscriber("/n1/map", latched=True)
until(lambda: len(late.got) == 2, 15)
verdict(
    heard.texts[-1] == "3" and sorted(late.texts) == ["2", "3"],
    f"{DDS}: the subscriber got {' '.join(heard.texts)}, and a late one {' '.join(late.texts)}",
)
