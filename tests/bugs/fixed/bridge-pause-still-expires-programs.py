#!/usr/bin/env python3
"""After a pause of the bridge "the topics go on", and a bulk `all` topic carries "every message, once and in order".

Eight programs, started a second apart, publish reliably with KEEP_ALL on a topic each, five times a second. The bridge is stopped
four times for 6 s (--seconds N), well within their lease. Expected: the node has every message. With --control the bridge is not stopped.
"""

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, need, now, robots, spans, until, verdict

PAUSE = float(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 6
topics = [f"/finds{index}" for index in range(8)]
lander, rover = robots(2, [{"name": topic, "type": "finding"} for topic in topics])
rover.start_bridge()
publishers, count = [], 0
for topic in topics:
    time.sleep(1)
    publishers.append(rover.program().publisher(topic))
need(lambda: all(publisher.matched for publisher in publishers), "discovery")
time.sleep(10)


def publish(seconds: float) -> None:
    global count
    end = now() + seconds
    while now() < end:
        for publisher in publishers:
            publisher.write(count)
        count += 1
        time.sleep(0.2)


for _ in range(4):
    publish(2)
    if not CONTROL:
        rover.bridge.send_signal(signal.SIGSTOP)
    publish(PAUSE)
    rover.bridge.send_signal(signal.SIGCONT)
    publish(9)
until(lambda: all(str(count - 1) in rover.stored("finding", topic) for topic in topics), 10)
lost = {topic: sorted(set(range(count)) - set(map(int, rover.stored("finding", topic)))) for topic in topics}
lost = {topic: spans(numbers) for topic, numbers in lost.items() if numbers}
verdict(
    not lost,
    f"{DDS}: of {count} messages each, the node lacks {lost or 'none'}; the bridge logged {rover.warnings()!r}",
)
