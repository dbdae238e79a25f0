#!/usr/bin/env python3
"""The bridge outlasts its node's restarts, and a publisher under its equal share of `max_rate` gets it (ros2.md).

Two publishers each send 5 warnings a second. The operator raises `max_rate` from 2 to 50, and restarts the nodes, as the team file says.
The running bridge goes on dropping by the old rate.
--control: the bridge is restarted too.
"""

import subprocess
import time

from connectors_lab import CONTROL, lab, need, robots, verdict

lander, rover = both = robots(2, [{"name": "/alerts", "type": "warning", "qos": "reliable"}])
file, options = rover.node.dir.parent / "team.toml", ("--state", str(lab.FOLDER / "state"))
text = file.read_text()


def set_rate(rate: int) -> None:
    file.write_text(text.replace('name = "warning"', f'name = "warning"\nmax_rate = {rate}'))
    subprocess.run([lab.RILLE, "init", file.parent], check=True, capture_output=True)
    for robot in both:
        robot.node.process.terminate()
        robot.node.process.wait()
        robot.node.start()


set_rate(2)
lander.start_bridge(*options), rover.start_bridge(*options)
need(lambda: "bridging" in rover.log.read_text(), "the bridge starts")
set_rate(50)
if CONTROL:
    rover.stop_bridge()
    rover.start_bridge(*options)
program, heard = rover.program(), lander.program().subscriber("/n1/alerts")
sources = [program.publisher("/alerts") for _ in range(2)]
need(lambda: heard.matched and all(it.matched for it in sources), "the programs find the bridges")
time.sleep(5)
for number in range(100):
    sources[number % 2].write(number)
    time.sleep(0.1)
time.sleep(2)
verdict(len(heard.got) >= 90, f"{len(heard.got)} of 100 warnings arrived; the log has {rover.warnings()!r}")
