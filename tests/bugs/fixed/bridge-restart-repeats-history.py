"""Each message of a bulk `all` topic reaches a teammate's subscriber once, in order.

A transient-local publisher sends 20 events, and a teammate's subscriber gets them. Five seconds later the publisher's
bridge is stopped with SIGTERM and started again, and one more event is sent. Expected: the subscriber has 0 to 20,
each once (only the last second before a stop may repeat). With --control the bridge is not restarted.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, verdict

lander, rover = robots(
    2, [{"name": "/events", "type": "finding", "qos": "transient-local", "subscribers": 1}]
)
lander.start_bridge(), rover.start_bridge()
events = rover.program().publisher("/events", latched=True)
heard = lander.program().subscriber("/n1/events", latched=True)
need(lambda: events.matched and heard.matched, "discovery")
for number in range(20):
    events.write(number)
need(lambda: len(heard.got) == 20, "the events arrive")
time.sleep(5)
if not CONTROL:
    rover.stop_bridge()
    rover.start_bridge()
time.sleep(3)
events.write(20)
need(lambda: "20" in heard.texts, "the last event arrives")
got = [int(text) for text in heard.texts]
verdict(
    got == list(range(21)), f"{DDS}: 0-20 were published once; the teammate's subscriber got {spans(got)}"
)
