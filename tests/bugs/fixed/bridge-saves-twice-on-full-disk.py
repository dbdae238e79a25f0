#!/usr/bin/env python3
"""Each message of a bulk `all` topic is saved once, and a restart repeats no transient-local history (ros2.md).

Other files fill the disk of --state, while the node still saves. The bridge is restarted cleanly, and saves those messages again.
--control: the disk has room.
"""

import os
import subprocess
import time

import lab
from clients_lab import CONTROL, robots
from connectors_lab import need, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
(disk := lab.FOLDER / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", disk], check=True)
lab.mounts.append(disk)
os.environ["XDG_STATE_HOME"] = str(disk)
rover.start_bridge()
notes = rover.program().publisher("/notes", latched=True)


def publish(texts: str) -> None:
    for text in texts:
        notes.write(text)
    need(lambda: texts[-1] in lander.stored("finding", "/notes"), "the lander has the notes")
    time.sleep(1)


publish("01")
if not CONTROL:
    subprocess.run(["cp", "--sparse=never", "/dev/zero", disk / "bag"], capture_output=True)
publish("234")
rover.stop_bridge()
rover.start_bridge()
publish("5")
stored = lander.stored("finding", "/notes")
verdict(stored == list("012345"), f"the lander has {' '.join(stored)}")
