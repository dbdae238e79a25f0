"""Living warnings that reach a node together are all published; the bridge "suits subscribers of either kind".

No fault. 30 warnings arrive from a teammate at once, as they also do after a short outage. The only subscriber is
best-effort with KEEP_ALL, on loopback. Expected: it gets all 30.
With --control a reliable subscriber exists too, and the same best-effort one is judged: so DDS itself loses none.
"""

import time

import rille

from connectors_lab import CONTROL, DDS, cdr, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/hazard", "type": "warning"}])
lander.start_bridge()
heard = lander.program().subscriber("/n1/hazard", reliable=False)
others = [lander.program().subscriber("/n1/hazard")] if CONTROL else []
need(
    lambda: rover.put("warning", "/hazard", -1) or time.sleep(0.2) or all(it.got for it in [heard, *others]),
    "discovery",
)
time.sleep(2)
rille.Client(rover.node.dir).write_batch([("warning", "/hazard", cdr(str(number))) for number in range(30)])
need(
    lambda: {str(number) for number in range(30)} <= set(lander.stored("warning", "/hazard")),
    "the node has all",
    2,
)
until(lambda: "29" in heard.texts, 2)
got = [int(text) for text in heard.texts if text != "-1"]
print("the bridge's warnings:", lander.warnings() or "none")
verdict(got == list(range(30)), f"{DDS}: the node delivered 0-29; the subscriber got {spans(got)}")
