"""The bridge drops time-sensitive messages only over `max_rate` or `max_bytes`, or while the node is down.

No fault. A reliable KEEP_ALL publisher sends 30 small warnings at once (the type allows 100 a second, 201 in a burst),
and the bridge acknowledges them. Expected: a teammate's reliable subscriber gets all 30.
With --control they are sent 50 ms apart.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/hazard", "type": "warning", "qos": "reliable"}])
lander.start_bridge(), rover.start_bridge()
hazard, heard = rover.program().publisher("/hazard"), lander.program().subscriber("/n1/hazard")
need(lambda: hazard.matched and heard.matched, "discovery")
need(lambda: hazard.write(-1) or time.sleep(0.2) or heard.got, "the first warning arrives")
time.sleep(2)
for number in range(30):
    hazard.write(number)
    CONTROL and time.sleep(0.05)
hazard.flush()
need(lambda: hazard.flushed, "the bridge acknowledges")
until(lambda: "29" in heard.texts, 3)
got = [int(text) for text in heard.texts if text != "-1"]
print("the bridges' warnings:", rover.warnings() + lander.warnings() or "none")
verdict(
    got == list(range(30)), f"{DDS}: the bridge acknowledged 0-29; the teammate's subscriber got {spans(got)}"
)
