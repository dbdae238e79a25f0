"""A subscriber of a `latest` topic never goes back to an older message.

No fault. Two programs publish on one transient-local topic: A "idle", B "go", A "stop". A then ends in an orderly way.
Expected: the teammate's running subscriber, as one on the robot itself, ends on "stop". With --control A stays.
"""

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/mode", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
far, near = (
    lander.program().subscriber("/n1/mode", latched=True),
    rover.program().subscriber("/mode", latched=True),
)
a, b = (rover.program().publisher("/mode", latched=True, depth=1) for _ in "ab")
need(lambda: a.matched == b.matched == near.matched == 2 and far.matched, "discovery")
for publisher, text in (a, "idle"), (b, "go"), (a, "stop"):
    publisher.write(text)
    need(lambda: text in far.texts and text in near.texts, f"{text} arrives")
CONTROL or a.program.quit()
until(lambda: far.texts[-1] != "stop", 5)
verdict(
    far.texts[-1] == "stop", f"{DDS}: on the robot a subscriber got {near.texts}; on the teammate {far.texts}"
)
