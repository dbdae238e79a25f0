"""From ros2.md: a late subscriber of a `latest` topic gets the current message, beside another at most "those of the last few seconds".

A best-effort viewer watches a map that is replaced eight times. 15 s after the last, a latched subscriber joins.
Expected: it gets the last map alone. With --left the first subscriber is reliable, and ends after the last map, so the
late one is alone. With --control it is reliable and stays.
"""
# Variants: --left

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

LEFT = "--left" in sys.argv
lander, rover = robots(2, [{"name": "/map", "type": "map.coarse"}])
lander.start_bridge()
first = lander.program().subscriber("/n1/map", reliable=CONTROL or LEFT)
need(lambda: first.matched, "discovery")
time.sleep(1)
for number in range(8):
    rover.put("map.coarse", "/map", number)
    time.sleep(0.6)
need(lambda: "7" in first.texts, "the last map arrives")
if LEFT and not CONTROL:
    first.program.quit()
time.sleep(15)
late = lander.program().subscriber("/n1/map", latched=True)
need(lambda: "7" in late.texts, "the late subscriber gets the last map")
verdict(late.texts == ["7"], f"{DDS}: 15 s after the last map, a late subscriber got {late.texts}")
