"""A subscriber that comes after `--patience` gets the messages that are left, or the log tells of a gap.

A rover sends ten findings, for which the lander has no subscriber within the patience. The lander's node loses its disk while the rover is
paused, and the bridge runs on. A subscriber starts, the rover comes back, refills the node and sends one more. Expected: the subscriber has 0-10.
With --control the node only restarts. With --late the subscriber starts after the refill.
"""

import signal
import sys
import time

import lab
from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/rocks", "type": "finding"}])
lander.start_bridge("--patience", "5s", env={"XDG_STATE_HOME": str(lab.FOLDER / "state")})
need(lambda: "lacks subscribers" in lander.warnings(), "the patience ends")
for number in range(10):
    rover.put("finding", "/rocks", number)
need(lambda: len(lander.stored("finding", "/rocks")) == 10, "the findings arrive")
time.sleep(3)

rover.node.process.send_signal(signal.SIGSTOP)
lander.node.kill()
if not CONTROL:
    lander.node.wipe()
lander.node.start()
if "--late" in sys.argv:
    rover.node.process.send_signal(signal.SIGCONT)
    need(lambda: len(lander.stored("finding", "/rocks")) == 10, "the refill")
rocks = lander.program().subscriber("/n1/rocks")
need(lambda: rocks.matched, "discovery")
time.sleep(6)
rover.node.process.send_signal(signal.SIGCONT)
rover.put("finding", "/rocks", 10)
need(lambda: "10" in rocks.texts, "the last finding arrives")
need(lambda: len(lander.stored("finding", "/rocks")) == 11, "the node has all findings")
until(lambda: len(rocks.texts) == 11, 5)
print(lander.warnings(), end="")
verdict(
    rocks.texts == [str(number) for number in range(11)],
    f"{DDS}: the subscriber got {spans(map(int, rocks.texts))}",
)
