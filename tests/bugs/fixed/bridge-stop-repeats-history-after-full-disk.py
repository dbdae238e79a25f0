#!/usr/bin/env python3
"""Each bulk `all` message is saved once, a restart repeats no history, and the notes keep their room on a disk that fills (ros2.md).

Other files fill the disk of --state for a while. A transient-local publisher keeps its last 300 scans, which the node has all.
The bridge is restarted twice, the second time while that history is on its way. The marks had no room, so the stop saves it again.
--control: the disk has room.
"""

import os
import subprocess
import time

import lab
from clients_lab import CONTROL, robots
from connectors_lab import need, spans, verdict

lander, rover = robots(2, [{"name": "/scans", "type": "finding", "qos": "transient-local"}])
lander.node.stop()
(disk := lab.FOLDER / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
lab.mounts.append(disk)
os.environ["XDG_STATE_HOME"] = str(disk)
rover.start_bridge()
stored = lambda: [int(text) for text in rover.stored("finding", "/scans")]
scans = rover.program(udp=True).publisher("/scans", latched=True, depth=300)


def publish(numbers: range, size: int) -> None:
    for number in numbers:
        scans.write(number, size)
        time.sleep(0.01)
    need(lambda: time.sleep(1) or numbers[-1] in stored(), "the node has the scans", 50)


publish(range(1), 0)
if not CONTROL:
    subprocess.run(["cp", "--sparse=never", "/dev/zero", disk / "bag"], capture_output=True)
    lab.started.append(
        filler := subprocess.Popen(
            ["sh", "-c", f"while :; do cat /dev/zero >> {disk}/bag 2>&-; sleep 0.05; done"]
        )
    )
publish(range(1, 400), 0)
publish(range(400, 700), 100_000)
if not CONTROL:
    filler.kill(), time.sleep(0.5), (disk / "bag").unlink()
publish(range(700, 710), 100_000)
subprocess.run("tc qdisc add dev lo root tbf rate 40mbit burst 200k limit 64m".split(), check=True)
rover.stop_bridge(), rover.start_bridge()
need(lambda: rover.log.read_text().count("bridging") == 2, "the bridge starts")
time.sleep(4)
rover.stop_bridge()
subprocess.run("tc qdisc del dev lo root".split(), check=True)
rover.start_bridge()
time.sleep(5)
publish(range(710, 711), 0)
verdict(stored() == list(range(711)), f"0-710 were published; the node has {spans(stored())}")
