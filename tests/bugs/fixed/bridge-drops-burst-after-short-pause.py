#!/usr/bin/env python3
"""Every message of a bulk `all` topic, from a reliable KEEP_ALL publisher that stays.

Five times, the sending bridge is stopped for a second while the program publishes 3,000 small messages.
Expected: the node gets them all. With --control each burst has 900, which is less than the bridge's DDS history. Shown on Fast DDS.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, robots, spans, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}], 20_000_000)
rover.start_bridge()
notes, sent = rover.program().publisher("/notes"), 0
need(lambda: notes.matched, "discovery")
time.sleep(1)
for _ in range(5):
    rover.bridge.send_signal(signal.SIGSTOP)
    for _ in range(900 if CONTROL else 3000):
        notes.write(sent, 10)
        sent += 1
    time.sleep(1)
    rover.bridge.send_signal(signal.SIGCONT)
    need(
        lambda: time.sleep(1) or str(sent - 1) in rover.stored("finding", "/notes"),
        "the burst's last message is saved",
    )
missing = sorted(set(range(sent)) - set(map(int, rover.stored("finding", "/notes"))))
print(rover.warnings(), end="")
verdict(not missing, f"{DDS}: {len(missing)} of {sent} messages are lost: {spans(missing)}")
