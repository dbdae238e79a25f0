"""A subscriber gets each message of a bulk `all` topic at least once, and twice only if it was not acknowledged.

A subscriber is frozen while the bridge publishes a message, and the bridge is killed before any acknowledgement comes.
Expected: the subscriber has every message, and at most that one twice. With --control it is not frozen.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
lander.start_bridge()
notes = lander.program(udp=True).subscriber("/n1/notes")
rover.put("finding", "/notes", 0)
need(lambda: notes.texts, "the first message arrives")
time.sleep(2)
if not CONTROL:
    notes.program.signal(signal.SIGSTOP)
rover.put("finding", "/notes", 1)
need(lambda: "1" in lander.stored("finding", "/notes"), "the second message crosses the radio")
time.sleep(2)
lander.stop_bridge(signal.SIGKILL)
notes.program.signal(signal.SIGCONT)
lander.start_bridge()
rover.put("finding", "/notes", 2)
until(lambda: "2" in notes.texts, 40)
verdict(
    "".join(notes.texts) in ("012", "012" if CONTROL else "0112"),
    f"{DDS}: the subscriber got {spans(map(int, notes.texts))}",
)
