"""A bulk `all` topic's backlog reaches each subscriber that would get it from a plain ROS publisher.

The file gives no `subscribers`, and the second subscriber starts 6 s after the first. Beside the bridge, a plain publisher with the same QoS
sends the same 20 messages as late as the bridge does. Expected: each subscriber gets from the bridge what it gets from that one, which for
the second is only what follows. With --control they start together, and both get all.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

TOPICS = ["/n1/notes", "/plain"]
lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
for number in range(20):
    rover.put("finding", "/notes", number)
lander.start_bridge()
plain, programs = lander.program().publisher("/plain", depth=1000), [lander.program(), lander.program()]
time.sleep(3)
first = [programs[0].subscriber(topic) for topic in TOPICS]
second = CONTROL and [programs[1].subscriber(topic) for topic in TOPICS]
need(lambda: plain.matched and len(first[0].got) == 20, "the first subscriber gets the backlog")
for number in range(20):
    plain.write(number)
time.sleep(3)
second = second or [programs[1].subscriber(topic) for topic in TOPICS]
need(lambda: plain.matched == 2 and all(it.matched for it in second), "discovery")
time.sleep(1)
rover.put("finding", "/notes", 20), plain.write(20)
until(lambda: all("20" in it.texts for it in first + second), 20)
verdict(
    all("20" in bridged.texts and bridged.texts == direct.texts for bridged, direct in (first, second)),
    f"{DDS}: of 0-20 the second subscriber got {spans(map(int, second[0].texts))}, and from the plain publisher "
    f"{spans(map(int, second[1].texts))}",
)
