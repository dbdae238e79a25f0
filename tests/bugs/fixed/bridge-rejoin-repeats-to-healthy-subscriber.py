"""B3: a subscriber gets each message of a bulk `all` topic once.

A backlog waits for two subscribers. One is frozen for longer than its DDS lease while ten messages come, so the bridge
joins the domain anew when it is back. Expected: each ends with every message, and the other one has none twice.
With --latched the topic is transient-local. With --control the freeze lasts 2 s.
"""

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, spans, until, verdict

LATCHED = "--latched" in sys.argv
topic = {"name": "/notes", "type": "finding", "subscribers": 2}
lander, rover = robots(2, [topic | {"qos": "transient-local" if LATCHED else "reliable"}])
lander.start_bridge()
healthy, frozen = (lander.program().subscriber("/n1/notes", latched=LATCHED) for _ in range(2))
rover.put("finding", "/notes", 0)
need(lambda: healthy.texts and frozen.texts, "the first message arrives")
time.sleep(2)
frozen.program.signal(signal.SIGSTOP)
for number in range(1, 11):
    rover.put("finding", "/notes", number)
time.sleep(2 if CONTROL else LEASE + 5)
frozen.program.signal(signal.SIGCONT)
rover.put("finding", "/notes", 11)
until(lambda: "11" in healthy.texts and "11" in frozen.texts, 60)
got, thawed = (list(map(int, it.texts)) for it in (healthy, frozen))
print(lander.warnings(), end="")
verdict(
    got == list(range(12)) and set(thawed) == set(got),
    f"{DDS}: the healthy subscriber got {spans(got)}, and the frozen one {spans(thawed)}",
)
