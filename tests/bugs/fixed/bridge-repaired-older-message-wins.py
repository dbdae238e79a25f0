"""A bulk `latest` topic carries the newest message, in whatever order its publishers repair a loss.

The bridge is stopped for so long that Fast DDS gives its port up, and two programs publish "old" and then "new". Each sends its message
again at its own next heartbeat. They take turns in being first, so in some rounds "old" arrives last. Expected, in each of six rounds:
the teammate's subscriber ends on "new". With --latched the topic is transient-local. With --control the bridge is not stopped.
"""
# Variants: --latched

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

LATCHED = "--latched" in sys.argv
topic = {"name": "/map", "type": "map.coarse", "qos": "transient-local" if LATCHED else "reliable"}
lander, rover = robots(2, [topic])
lander.start_bridge(), rover.start_bridge()
heard = lander.program().subscriber("/n1/map")
publishers = [rover.program().publisher("/map", latched=LATCHED, depth=1) for _ in "ab"]
need(lambda: all(publisher.matched for publisher in publishers), "discovery")
need(lambda: [it.write("hello") for it in publishers] and until(lambda: heard.got, 1), "messages flow")
wrong = []
for turn in range(6):
    if not CONTROL:
        rover.bridge.send_signal(signal.SIGSTOP)
    # A publisher's heartbeats begin with its first unacknowledged message.
    for publisher in publishers:
        publisher.write(f"early-{turn}")
        time.sleep(1)
    for publisher, text in ((publishers[turn % 2], f"old-{turn}"), (publishers[1 - turn % 2], f"new-{turn}")):
        publisher.write(text)
        need(lambda: text in publisher.wrote, "the message is published")
    rover.bridge.send_signal(signal.SIGCONT)
    for publisher in publishers:
        need(lambda: publisher.flush() or until(lambda: publisher.flushed, 11), "the bridge acknowledges")
    time.sleep(1)
    if not until(lambda: heard.texts[-1] == f"new-{turn}", 15):
        wrong.append(heard.texts[-1])
verdict(not wrong, f"{DDS}: {len(wrong)} of 6 rounds ended on an older message: {wrong}")
