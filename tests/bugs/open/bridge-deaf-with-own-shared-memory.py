#!/usr/bin/env python3
"""The bridge carries the topics of the programs that it has found, as version 0.5.0 did over UDP.

The bridge has a /dev/shm of its own, as in a container without --ipc=host. Fast DDS matches it with a publisher, and no message passes.
Two plain ROS nodes fail alike. --control: they share /dev/shm.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import SOURCED, need, verdict

_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
apart = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
rover.start_bridge(prefix=SOURCED if CONTROL else apart + SOURCED)
notes = rover.program().publisher("/notes")
stored = lambda: rover.stored("finding", "/notes")
need(
    lambda: notes.write("note") or time.sleep(1) or stored() or "/dev/shm" in rover.warnings(),
    "a note is saved, or the log says why not",
    90,
)
verdict(bool(stored()), f"the node has {stored()}; the bridge logged {rover.warnings()!r}")
