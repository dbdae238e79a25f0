"""A late subscriber of a bulk `latest` topic gets the current message.

A teammate publishes 100 maps while nobody subscribes. Fifteen seconds after the last, a transient-local
subscriber starts. Expected: it gets the current map, and not those that were replaced long before (one is tolerated).
With --control a subscriber is there from the start.
"""

import time

from connectors_lab import CONTROL, DDS, need, now, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}], 20_000_000)
lander.start_bridge(), rover.start_bridge()
chart = rover.program().publisher("/map", latched=True, depth=1)
early = CONTROL and lander.program().subscriber("/n1/map", latched=True, depth=1)
need(lambda: chart.matched and (not early or early.matched), "discovery")
for number in range(100):
    chart.write(number, 1000)
    time.sleep(0.15)
need(lambda: "99" in lander.stored("map.coarse", "/map"), "the last map reaches the lander")
time.sleep(15)
late, started = lander.program().subscriber("/n1/map", latched=True), now()
until(lambda: "99" in late.texts, 60)
took = now() - started
verdict(
    late.texts[-1:] == ["99"] and len(late.got) <= 2,
    f"{DDS}: the current map is 99; in {took:.1f} s a late subscriber got {spans(map(int, late.texts))}",
)
