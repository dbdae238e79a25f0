#!/usr/bin/env python3
"""After a pause of the bridge the topics go on.

The sending bridge is stopped for 5 s longer than the ROS program's lease (15 s on Cyclone, 25 s on Fast DDS). A healthy
reliable KEEP_ALL publisher goes on at 10 Hz. Expected: every message arrives. With --control the pause is 5 s.
With --long it is 60 s, which is beyond the bridge's own lease. Only messages of the pause may then be lost, and only if a plain ROS
subscriber that is stopped with the bridge loses all from the end of its lease on.

Whether a woken process still gets the earlier ones, and whether the publisher ever finds it again, are races within Fast DDS.
--long --udp decides both. The messages wait in sockets, the timer that would end the publisher's lease is late, and the publisher's request
to be told everything anew is dropped. The bridge must then get each message that the plain subscriber gets, and go on. Needs nft.
"""
# Variants: --long, --long --udp

import signal
import sys
import time
from pathlib import Path

from connectors_lab import CONTROL, DDS, LEASE, drop_requests, held, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge(), rover.start_bridge()
LONG, UDP = "--long" in sys.argv, "--udp" in sys.argv
notes, heard = rover.program(udp=UDP).publisher("/notes"), lander.program().subscriber("/n1/notes")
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
# A busy host can stop the bridge before the signal does. Only this makes sure that the long pause begins at message 20.
if LONG and not until(lambda: len(set(heard.texts)) == sent, 30):
    verdict(False, f"{DDS}: of the {sent} messages before the pause, only {len(heard.texts)} arrived")
for process in paused:
    process.send_signal(signal.SIGSTOP)
publish(pause)
timers = []
if UDP:
    drop_requests()
    names = [name for process in paused for name in Path(f"/proc/{process.pid}/task").glob("*/comm")]
    timers = [int(it.parent.name) for it in names if it.read_text().startswith("dds.ev.")]
with held(timers):
    for process in paused:
        process.send_signal(signal.SIGCONT)
    publish(1)
publish(7)
until(lambda: str(sent - 1) in heard.texts, 30)
missing = lambda: [n for n in range(sent) if str(n) not in heard.texts]
until(lambda: not missing(), 5)
print(rover.warnings(), end="")
figure = f"{DDS}: after a pause of {pause} s, of {sent} messages these are lost: {spans(missing())}"
if LONG:
    lost = [n for n in range(sent) if str(n) not in plain.texts]
    # The pause begins at message 20, and finding each other again takes a few seconds.
    excused = set(range(20, sent - 20)) if set(range(40 + LEASE * 10, 600)) <= set(lost) else set()
    if UDP:
        excused -= set(range(620)) - set(lost)
    verdict(set(missing()) <= excused, f"{figure}; a plain subscriber lost {spans(lost)}")
verdict(not missing(), figure)
