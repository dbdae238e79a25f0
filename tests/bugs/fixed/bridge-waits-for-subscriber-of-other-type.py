#!/usr/bin/env python3
"""A program that subscribes with another message type is no subscriber to DDS or ROS, and harms no other.

Beside the real subscriber of /n1/notes, one program subscribes to it as std_msgs/Char. Expected: the real one gets the ten
messages. With --control the second program has the right type. With --best-effort the mistaken one is best-effort and alone,
and the real one starts after it has left.
"""
# Variants: --best-effort

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

ALONE = "--best-effort" in sys.argv
lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
lander.start_bridge()
real = None if ALONE else lander.program().subscriber("/n1/notes")
other = lander.program().subscriber("/n1/notes", reliable=not ALONE, message="String" if CONTROL else "Char")
need(lambda: ALONE or real.matched, "discovery")
time.sleep(7)
for number in range(10):
    rover.put("finding", "/notes", number)
need(lambda: len(lander.stored("finding", "/notes")) == 10, "the node has the messages")
time.sleep(2)
if ALONE:
    other.program.quit()
    real = lander.program().subscriber("/n1/notes")
count = lambda: len(real.got) + (len(other.got) if ALONE else 0)
until(lambda: count() == 10, 30)
verdict(
    count() == 10,
    f"{DDS}: {count()} of 10 messages arrived; the other program has {other.matched} publishers; the bridge logged {lander.warnings()!r}",
)
