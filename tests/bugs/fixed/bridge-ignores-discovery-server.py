"""The programs of a robot find each other through a Fast DDS discovery server, which ROS_DISCOVERY_SERVER names to the bridge too.

Expected: messages are carried both ways. With --control the variable is unset.
"""
# Variants: --kilted

import os
import subprocess

import lab
from connectors_lab import CONTROL, ENVIRONMENT, SOURCED, need, robots, until, verdict

if not CONTROL:
    os.environ["ROS_DISCOVERY_SERVER"] = "127.0.0.1:11811"
    # Fast DDS 3 first wants the number of its command `server`.
    command = ["42"] if b"ROS_DISTRO=kilted" in ENVIRONMENT else []
    words = [*SOURCED, "fast-discovery-server", *command, "-i", "0", "-l", "127.0.0.1", "-p", "11811"]
    lab.started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
robot, teammate = robots(2, [{"name": "/notes", "type": "finding"}])
robot.start_bridge()
teammate.put("finding", "/notes", "remote")
got = robot.chat(period=0.1, depth=10)
need(lambda: "local" in got, "the ROS programs find each other", 60)
holds = until(lambda: "remote" in got and "local" in robot.stored("finding", "/notes"), 20)
verdict(
    holds,
    f"the subscriber got {set(got)}, and the node {set(robot.stored('finding', '/notes'))}; the bridge logged {robot.warnings()!r}",
)
