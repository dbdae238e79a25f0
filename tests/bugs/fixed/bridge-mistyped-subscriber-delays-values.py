"""Promised: "a publisher's first message waits for up to 15 s", and a subscriber of another message type "does not count".

Three rovers each write one value of a bulk `latest` topic. On the lander one program subscribes to all three, and another does so as std_msgs/Char.
Expected: the first has all three within 20 s. With --control the second program has the right type.
"""

import time

from connectors_lab import CONTROL, need, now, robots, until, verdict

lander, *rovers = robots(4, [{"name": "/map", "type": "map.coarse"}])
lander.start_bridge()
program = lander.program()
real = [program.subscriber(f"/{rover.name}/map") for rover in rovers]
other = lander.program()
for rover in rovers:
    other.subscriber(f"/{rover.name}/map", message="String" if CONTROL else "Char")
need(
    lambda: all(it.matched for it in real) and (CONTROL or lander.warnings().count("std_msgs/msg/Char") >= 3),
    "discovery",
)
time.sleep(3)
start = now()
for rover in rovers:
    rover.put("map.coarse", "/map", "tile")
until(lambda: all(it.got for it in real), 60)
waits = [round(it.got[0][0] - start, 1) if it.got else 60 for it in real]
verdict(max(waits) < 20, f"the three values came after {waits} s")
