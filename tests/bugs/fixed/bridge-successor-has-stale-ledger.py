#!/usr/bin/env python3
"""Each bulk `all` message is saved once, and the next run finds those in the spool (ros2.md).

A new bridge is started before the old one has ended, and waits for its spool. The old one saves notes 0-29 meanwhile. Then the node and
the old bridge stop. The new one spools notes 30-49, and is restarted with the node. Expected: the node has each once.
--latched: the publisher is transient-local, and the node stays up. --control: the new bridge starts after the old one's end.
"""
# Variants: --latched

import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, until, verdict

LATCHED = "--latched" in sys.argv
_, rover = robots(
    2, [{"name": "/notes", "type": "finding", "qos": "transient-local" if LATCHED else "reliable"}]
)
old = rover.start_bridge().bridge
stored = lambda: rover.stored("finding", "/notes")
notes = rover.program().publisher("/notes", latched=LATCHED)
need(lambda: notes.write("hello") or time.sleep(1) or stored(), "the bridge hears the publisher")
if not CONTROL:
    rover.start_bridge()
    need(lambda: rover.log.read_text().count("bridging") == 2, "the new bridge starts")
    time.sleep(2)
for number in range(30):
    notes.write(number)
need(lambda: "29" in stored(), "the old bridge saves")
time.sleep(1)
LATCHED or rover.node.stop()
old.terminate(), old.wait()
if CONTROL:
    LATCHED or rover.node.start()
    rover.start_bridge()
time.sleep(3)
need(lambda: notes.matched, "the new bridge listens")
time.sleep(2)
rover.node.stop() if CONTROL and not LATCHED else None
for number in range(30, 50):
    notes.write(number)
need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
rover.stop_bridge()
LATCHED or rover.node.start()
rover.start_bridge()
need(lambda: notes.write("last") or time.sleep(1) or "last" in stored(), "the bridge is back")
got = [int(text) for text in stored() if text.isdigit()]
print(rover.warnings(), end="")
verdict(got == list(range(50)), f"the bridges acknowledged 0-49; the node has {spans(got)}")
