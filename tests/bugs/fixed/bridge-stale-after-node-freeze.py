"""A time-sensitive message that outlives its expiry on the way is never published.

A rover publishes a collision warning (expiry 2 s) each second, for the first 4 s of an 8 s freeze of its node.
Expected: no warning reaches the teammate's subscriber more than 2 s after it was published.
With --control nothing is frozen.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, now, robots, verdict

lander, rover = robots(2, [{"name": "/warning", "type": "warning"}])
lander.start_bridge(), rover.start_bridge()
warning = rover.program().publisher("/warning", reliable=False, depth=5)
heard = lander.program().subscriber("/n1/warning", reliable=False)
need(lambda: warning.matched and heard.matched, "discovery")
need(lambda: warning.write(now()) or time.sleep(0.2) or heard.got, "warnings arrive")
frozen = rover.node.process
CONTROL or frozen.send_signal(signal.SIGSTOP)
for _ in range(4):
    warning.write(now())
    time.sleep(1)
time.sleep(4)
frozen.send_signal(signal.SIGCONT)
time.sleep(4)
ages = [time - float(text) for time, text in heard.got]
stale = [f"{age:.1f} s" for age in ages if age > 2.2]
print(rover.warnings(), end="")
verdict(not stale, f"{DDS}: the expiry is 2 s; warnings that were published at a greater age: {stale}")
