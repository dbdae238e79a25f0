#!/usr/bin/env python3
"""From ros2.md: after a restart "a transient-local publisher's history is not written again".

The node's flash takes 150 ms for an fsync. The sending bridge is killed while its write waits for that, and is started again
at once, five times. Expected: each message is saved and delivered once. With --control it is started again a second later.
"""

import signal
import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1, "qos": "transient-local"}])
rover.node.process.terminate(), rover.node.process.wait()
slow = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=150000"]
rover.node.start("strace", "-f", "--seccomp-bpf", "-o", "/dev/null", *slow)
lander.start_bridge(), rover.start_bridge()
notes, heard = rover.program().publisher("/notes", latched=True), lander.program().subscriber("/n1/notes")
need(lambda: notes.matched and heard.matched, "discovery")
time.sleep(1)
for number in range(5):
    notes.write(number)
    time.sleep(0.04)
    rover.stop_bridge(signal.SIGKILL)
    time.sleep(1 if CONTROL else 0)
    rover.start_bridge()
    time.sleep(4)
notes.write(5)
need(lambda: "5" in heard.texts, "the last message arrives")
stored = rover.stored("finding", "/notes")
verdict(
    stored == heard.texts == list("012345"),
    f"{DDS}: saved {' '.join(stored)}; delivered {' '.join(heard.texts)}",
)
