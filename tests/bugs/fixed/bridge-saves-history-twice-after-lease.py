"""A transient-local publisher's history is saved once, also if the publisher comes back after its lease ran out.

It has published 40 messages of 20 kB, and is frozen for 5 s longer than its lease. Expected: the node has each once. This showed on
Cyclone DDS, which gives no sequence numbers. With --control it is not frozen.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, LEASE, need, robots, spans, verdict

rover, _ = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
notes = rover.start_bridge().program(udp=True).publisher("/notes", latched=True)
stored = lambda: list(map(int, rover.stored("finding", "/notes")))
for number in range(40):
    notes.write(number, padding=20_000)
need(lambda: 39 in stored(), "the history is saved")
# Fast DDS may never find a program again that is frozen before its endpoints have been acknowledged.
time.sleep(3)
notes.program.signal(0 if CONTROL else signal.SIGSTOP)
time.sleep(LEASE + 5)
notes.program.signal(signal.SIGCONT)
notes.write(40)
need(lambda: 40 in stored(), "the last message is saved", 60)
verdict(stored() == list(range(41)), f"{DDS}: the node has {spans(stored())}")
