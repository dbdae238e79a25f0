"""Every message of a reliable bulk `all` topic is carried.

A reliable KEEP_ALL publisher sends 1,500 messages while its node restarts. Expected: the node ends with all of them.
With --control it sends 900.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

count = 900 if CONTROL else 1500
lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
notes = rover.program().publisher("/notes")
need(lambda: notes.matched, "discovery")
need(lambda: notes.write(-1) or rover.stored("finding", "/notes"), "the bridge hears the publisher")
time.sleep(1)
rover.node.process.terminate()
rover.node.process.wait()
for number in range(count):
    notes.write(number)
    time.sleep(0.002)
time.sleep(2)
rover.node.start()
until(lambda: str(count - 1) in rover.stored("finding", "/notes"), 30)
missing = sorted(set(range(count)) - set(map(int, rover.stored("finding", "/notes"))))
verdict(
    not missing,
    f"{DDS}: of {count} messages the node lacks: {spans(missing)}; the bridge's warnings: {rover.warnings() or 'none'}",
)
