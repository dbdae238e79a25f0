#!/usr/bin/env python3
"""O4, W1: after a pause of the bridge the topics go on.

The sending bridge is stopped for 5 s longer than the ROS program's lease (15 s on Cyclone, 25 s on Fast DDS). A healthy
reliable KEEP_ALL publisher goes on at 10 Hz. Expected: every message arrives. With --control the pause is 5 s.
With --long it is 60 s, which is beyond the bridge's own lease. Messages of the pause may then be lost, if a plain ROS subscriber
that is stopped with the bridge loses them too.
"""

import signal
import sys
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge(), rover.start_bridge()
notes, heard = rover.program().publisher("/notes"), lander.program().subscriber("/n1/notes")
LONG = "--long" in sys.argv
plain = LONG and rover.program().subscriber("/notes")
paused = [rover.bridge, *([plain.program.process] if LONG else [])]
need(lambda: notes.matched == len(paused) and heard.matched, "discovery")
time.sleep(1)
sent, pause = 0, 5 if CONTROL else 60 if LONG else LEASE + 5


def publish(seconds: float) -> None:
    global sent
    for _ in range(int(seconds * 10)):
        notes.write(sent)
        sent += 1
        time.sleep(0.1)


publish(2)
for process in paused:
    process.send_signal(signal.SIGSTOP)
publish(pause)
for process in paused:
    process.send_signal(signal.SIGCONT)
publish(8)
need(lambda: str(sent - 1) in heard.texts, "the last message arrives")
missing = lambda: [n for n in range(sent) if str(n) not in heard.texts]
until(lambda: not missing(), 5)
print(rover.warnings(), end="")
figure = f"{DDS}: after a pause of {pause} s, of {sent} messages these are lost: {spans(missing())}"
if LONG:
    lost = [n for n in range(sent) if str(n) not in plain.texts]
    # The pause begins at message 20, and finding each other again takes a few seconds.
    is_excused = lambda number: len(lost) > 500 and 19 <= number < sent - 20
    verdict(all(map(is_excused, missing())), f"{figure}; a plain subscriber lost {spans(lost)}")
verdict(not missing(), figure)
