#!/usr/bin/env python3
"""The bridge carries the topics of the programs that it has found, as version 0.5.0 did over UDP.

The bridge has a /dev/shm of its own, as in a container without --ipc=host. Fast DDS matches it with a publisher, and no message passes.
Two plain ROS nodes fail alike. --control: they share /dev/shm.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import SOURCED, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
apart = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
rover.start_bridge(prefix=SOURCED if CONTROL else apart + SOURCED)
program = rover.program()
notes, heard = program.publisher("/notes"), program.subscriber("/n0/notes")
lander.put("finding", "/notes", "theirs")
stored = lambda: rover.stored("finding", "/notes")
holds = until(lambda: notes.write("note") or time.sleep(1) or "note" in stored() and heard.got, 90)
verdict(holds, f"the node has {stored()}, and the program {heard.texts}; log: {rover.warnings()!r}")
