#!/usr/bin/env python3
"""A bridge with a /dev/shm of its own "hears nothing for up to 20 s, and then turns to UDP by itself" (ros2.md).

The robot keeps DDS off its radio with ROS_AUTOMATIC_DISCOVERY_RANGE=LOCALHOST. ROS then sets the transports itself, so the bridge stays deaf.
--advised: the bridge has FASTDDS_BUILTIN_TRANSPORTS=UDPv4, as its log advises.
--mixed: the range is the default, but another program uses only UDP. --control: neither.
"""

import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import SOURCED, until, verdict

if not CONTROL and "--mixed" not in sys.argv:
    SOURCED += ["env", "ROS_AUTOMATIC_DISCOVERY_RANGE=LOCALHOST"]
_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
apart = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
rover.start_bridge(
    prefix=apart + SOURCED, env={"FASTDDS_BUILTIN_TRANSPORTS": "UDPv4"} if "--advised" in sys.argv else None
)
notes = rover.program().publisher("/notes")
if "--mixed" in sys.argv:
    rover.program(udp=True).subscriber("/n0/notes")
holds = until(lambda: notes.write("note") or time.sleep(1) or rover.stored("finding", "/notes"), 70)
verdict(holds, f"the node has {len(rover.stored('finding', '/notes'))} notes; log: {rover.warnings()!r}")
