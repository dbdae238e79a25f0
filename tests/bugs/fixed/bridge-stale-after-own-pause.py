"""What waits in the sockets of a paused bridge grows old there, and topics flow again after any pause.

A rover publishes warnings (expiry 2 s) early in a pause of its bridge. Expected: none of those reaches the teammate, and
later ones do, as do notes in both directions. With --long the pause outlasts the bridge's lease.
"""
# Variants: --long

import signal
import sys
import time

from connectors_lab import DDS, need, robots, until, verdict

topics = [{"name": "/warning", "type": "warning"}, {"name": "/notes", "type": "finding", "subscribers": 1}]
lander, rover = robots(2, topics)
lander.start_bridge(), rover.start_bridge()
program = rover.program()
warning, notes = program.publisher("/warning", reliable=False, depth=5), program.publisher("/notes")
inward = program.subscriber("/n0/notes")
heard = lander.program().subscriber("/n1/warning", reliable=False)
need(lambda: warning.write("before") or time.sleep(0.2) or heard.got, "warnings arrive")
rover.bridge.send_signal(signal.SIGSTOP)
time.sleep(0.5)
for _ in range(3):
    warning.write("stale")
lander.put("finding", "/notes", "inward")
time.sleep(60 if "--long" in sys.argv else 4)
rover.bridge.send_signal(signal.SIGCONT)


def flows() -> bool:
    warning.write("after"), notes.write("outward"), time.sleep(0.5)
    return "after" in heard.texts and "outward" in lander.stored("finding", "/notes") and bool(inward.got)


holds = until(flows, 60) and "stale" not in heard.texts and inward.texts == ["inward"]
print(rover.warnings(), end="")
verdict(holds, f"{DDS}: the teammate got the warnings {set(heard.texts)}, and the rover {inward.texts}")
