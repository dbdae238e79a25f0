#!/usr/bin/env python3
"""A bulk `all` message that the bridge has taken is saved once, however the bridge ends (ros2.md).

While the node is down, a program publishes 50 notes, waits for the bridge's acknowledgement, and ends. The bridge is killed, and both
start again. Expected: the node has each once, in order.
--term: the bridge gets SIGTERM. --large: they are 300 notes of 1 MB, which is more than the bridge keeps in memory.
--frozen: the node is only frozen, so it saves the first note after the bridge's end. --latched: the publisher is transient-local, and stays.
--control: the node stays up.
"""
# Variants: --term, --large, --frozen, --latched

import signal
import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import lab, need, spans, until, verdict

LATCHED, FROZEN = "--latched" in sys.argv, "--frozen" in sys.argv
count, padding = (300, 1_000_000) if "--large" in sys.argv else (50, 0)
topic = {"name": "/notes", "type": "finding", "qos": "transient-local" if LATCHED else "reliable"}
_, rover = robots(2, [topic])
rover.start_bridge()


def publish_until_saved(text: str):
    source = rover.program().publisher("/notes", latched=LATCHED)
    need(
        lambda: source.write(text) or time.sleep(1) or text in rover.stored("finding", "/notes"),
        "the bridge hears the publisher",
        120,
    )
    return source


def is_spooled() -> bool:
    segments = sorted(lab.FOLDER.glob("rille-ros2/*/*.spool/*"), key=lambda it: int(it.name))
    return bool(segments) and b"last" in segments[-1].read_bytes()


notes = publish_until_saved("hello")
time.sleep(1)
if not CONTROL:
    rover.node.process.send_signal(signal.SIGSTOP) if FROZEN else rover.node.kill()
for number in range(count):
    notes.write(number, padding)
    time.sleep(0.02)
notes.write("last")
need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges", 150)
LATCHED or notes.program.quit()
# DDS acknowledges a moment before the bridge has a message.
CONTROL or until(is_spooled, 30)
rover.stop_bridge(signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
if not CONTROL:
    rover.node.process.send_signal(signal.SIGCONT) if FROZEN else rover.node.start()
rover.start_bridge()
publish_until_saved("again")
stored = [int(text) for text in rover.stored("finding", "/notes") if text.isdigit()]
print(rover.warnings(), end="")
verdict(stored == list(range(count)), f"the bridge acknowledged 0-{count - 1}; the node has {spans(stored)}")
