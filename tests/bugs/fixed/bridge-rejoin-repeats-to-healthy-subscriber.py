"""A subscriber gets each message of a bulk `all` topic in order, and one twice only where another would lose it.

A backlog waits for two subscribers. One is frozen for longer than its DDS lease while ten messages come at once. Expected: each ends
with every message. The other gets only the first of the ten twice, and none if they are transient-local.
With --latched the topic is transient-local. With --control the freeze lasts 2 s.
"""
# Variants: --latched

import signal
import sys
import time

import rille

from connectors_lab import CONTROL, DDS, LEASE, cdr, need, robots, spans, until, verdict

LATCHED = "--latched" in sys.argv
topic = {"name": "/notes", "type": "finding", "subscribers": 2}
lander, rover = robots(2, [topic | {"qos": "transient-local" if LATCHED else "reliable"}])
lander.start_bridge()
healthy, frozen = (lander.program(udp=it).subscriber("/n1/notes", latched=LATCHED) for it in (False, True))
rover.put("finding", "/notes", 0)
need(lambda: healthy.texts and frozen.texts, "the first message arrives")
time.sleep(2)
frozen.program.signal(signal.SIGSTOP)
rille.Client(rover.node.dir).write_batch([("finding", "/notes", cdr(str(number))) for number in range(1, 11)])
time.sleep(2 if CONTROL else LEASE + 5)
frozen.program.signal(signal.SIGCONT)
rover.put("finding", "/notes", 11)
until(lambda: "11" in healthy.texts and "11" in frozen.texts, 60)
got, thawed = (list(map(int, it.texts)) for it in (healthy, frozen))
print(lander.warnings(), end="")
times = 1 if LATCHED or CONTROL else 2
verdict(
    got == [0, *[1] * times, *range(2, 12)] and set(thawed) == set(got),
    f"{DDS}: the healthy subscriber got {spans(got)}, and the frozen one {spans(thawed)}",
)
