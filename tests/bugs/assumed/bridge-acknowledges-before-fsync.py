#!/usr/bin/env python3
"""A bulk `all` message is saved from its fsync on, and the log names each one that is lost before (promises.md).

The node is down, and --state turns read-only, which draws out the moment before the spool has a message. A volatile publisher's notes are
acknowledged, and the bridge is killed. Expected: the node gets what was spooled before and what is published later, once and in order,
and the log names just the messages between. --control: the publisher and the topic are transient-local, and nothing is lost.
"""

import re
import signal
import subprocess
import time

from connectors_lab import CONTROL, lab, need, robots, spans, until, verdict

(disk := lab.FOLDER / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "none", disk], check=True)
lab.mounts.append(disk)
qos = "transient-local" if CONTROL else "reliable"
_, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": qos}])
rover.start_bridge("--state", disk)
stored = lambda: [int(text) for text in rover.stored("finding", "/notes")]
notes = rover.program().publisher("/notes", latched=CONTROL)
need(lambda: notes.matched, "the publisher finds the bridge")
# Each note is its own sequence number.
numbers, due, lost = iter(range(1, 1000)), [], []


def publish(count: int) -> list[int]:
    some = [next(numbers) for _ in range(count)]
    [notes.write(it) for it in some]
    need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
    return some


due += publish(3)
need(lambda: stored() == due, "the bridge hears the publisher")
rover.node.stop()
due += publish(4)
time.sleep(2)
subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
(due if CONTROL else lost).extend(publish(5))
rover.stop_bridge(signal.SIGKILL)
subprocess.run(["mount", "-o", "remount,rw", disk], check=True)
need(lambda: not notes.matched, "the publisher gives the bridge up", 70)
rover.node.start(), rover.start_bridge("--state", disk)
need(lambda: notes.matched, "the bridge is back")
due += publish(3)
until(lambda: stored() == due, 10)
skips = re.findall(r"/notes has lost messages (\d+) to (\d+)", rover.warnings())
named = [it for first, last in skips for it in range(int(first), int(last) + 1)]
verdict(
    stored() == due and named == lost,
    f"the node has {spans(stored())} of {spans(due)}, and the log names {spans(named)} of {spans(lost)}",
)
