"""A bulk `all` topic's messages reach its subscribers, and one that comes later "gets what follows".

A `transient-local` topic waits for two subscribers. One program is frozen for longer than its lease while a message of 100 kB
comes. It is thawed, and both get all. Later a third, healthy subscriber joins, which is transient-local, and five more messages come.
Expected: all three get them. With --early the third joins at the thaw. With --control no program is frozen.
"""
# Variants: --early

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, until, verdict

topic = {"name": "/notes", "type": "finding", "qos": "transient-local", "subscribers": 2}
lander, rover = robots(2, [topic], 20_000_000)
lander.start_bridge()
healthy, frozen = (lander.program(udp=it).subscriber("/n1/notes", latched=True) for it in (False, True))
rover.put("finding", "/notes", 0)
need(lambda: healthy.got and frozen.got, "the first message arrives")
time.sleep(2)
if not CONTROL:
    frozen.program.signal(signal.SIGSTOP)
rover.put("finding", "/notes", "1" + "_" * 100_000)
time.sleep(LEASE + 4)
late = "--early" in sys.argv and lander.program().subscriber("/n1/notes", latched=True)
frozen.program.signal(signal.SIGCONT)
need(lambda: "1" in frozen.texts, "the thawed program gets the message")
time.sleep(5)
rover.put("finding", "/notes", 2)
need(lambda: all("2" in it.texts for it in (healthy, frozen)), "the topic goes on")
late = late or lander.program().subscriber("/n1/notes", latched=True)
need(lambda: late.matched, "discovery")
for number in range(3, 8):
    time.sleep(1)
    rover.put("finding", "/notes", number)
holds = until(lambda: all("7" in it.texts for it in (healthy, frozen, late)), 40)
verdict(
    holds,
    f"{DDS}: of messages 0-7, the healthy subscriber got {healthy.texts}, the thawed one {frozen.texts}, and the late one "
    f"{late.texts}; the bridge logged {lander.warnings()[:400]!r}",
)
