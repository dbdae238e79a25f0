"""Every message of a reliable bulk `all` topic is carried.

The publisher is frozen for 5 s longer than its DDS lease, and then publishes 20 messages a second. Expected: the node
ends with all of them. With --control the freeze lasts 2 s.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
notes = rover.program(udp=True).publisher("/notes")
need(lambda: notes.matched, "discovery")
need(lambda: notes.write(-1) or rover.stored("finding", "/notes"), "the bridge hears the publisher")
time.sleep(1)
notes.program.signal(signal.SIGSTOP)
time.sleep(2 if CONTROL else LEASE + 5)
notes.program.signal(signal.SIGCONT)
for number in range(300):
    notes.write(number)
    time.sleep(0.05)
until(lambda: "299" in rover.stored("finding", "/notes"), 30)
missing = sorted(set(range(300)) - set(map(int, rover.stored("finding", "/notes"))))
print(rover.warnings(), end="")
verdict(not missing, f"{DDS}: of 300 messages the node lacks: {spans(missing)}")
