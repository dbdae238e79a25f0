#!/usr/bin/env python3
"""O4, W1; ros2.md: after a pause of the bridge "the topics go on", and only after 35 s does it join the domain anew.

The sending bridge is stopped for 5 s longer than the ROS program's lease (15 s on Cyclone, 25 s on Fast DDS). A healthy
reliable KEEP_ALL publisher goes on at 10 Hz. Expected: every message arrives. With --control the pause is 5 s.
With --long it is 60 s, which is beyond the bridge's own lease.
"""

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge(), rover.start_bridge()
notes, heard = rover.program().publisher("/notes"), lander.program().subscriber("/n1/notes")
need(lambda: notes.matched and heard.matched, "discovery")
time.sleep(1)
sent, pause = 0, 5 if CONTROL else 60 if "--long" in sys.argv else LEASE + 5


def publish(seconds: float) -> None:
    global sent
    for _ in range(int(seconds * 10)):
        notes.write(sent)
        sent += 1
        time.sleep(0.1)


publish(2)
rover.bridge.send_signal(signal.SIGSTOP)
publish(pause)
rover.bridge.send_signal(signal.SIGCONT)
publish(8)
need(lambda: str(sent - 1) in heard.texts, "the last message arrives")
missing = lambda: [n for n in range(sent) if str(n) not in heard.texts]
until(lambda: not missing(), 5)
print(rover.warnings(), end="")
verdict(
    not missing(), f"{DDS}: after a pause of {pause} s, of {sent} messages these are lost: {spans(missing())}"
)
