"""A robot's Wi-Fi gets another address while its bridge and a ROS subscriber run. The nodes stay in touch.

Expected: a teammate's messages go on reaching the subscriber, as those of a local publisher do, and the local ones reach the teammate.
With --down the interface goes down instead, and with --other a cable beside it. --localhost sets ROS_AUTOMATIC_DISCOVERY_RANGE,
--long waits 120 s, --back restores the address at the end, and --control changes nothing.
"""
# Variants: --kilted

import os
import subprocess
import sys
import time

import rille

from connectors_lab import CONTROL, cdr, need, now, robots, until, verdict

SECONDS = 120 if "--long" in sys.argv else 30
sh = lambda command: subprocess.run(command, shell=True, check=True)
for name, address in [("eth0", "198.51.100.1")] * ("--other" in sys.argv) + [("wlan0", "192.0.2.1")]:
    sh(f"ip link add {name} type veth peer name far-{name} && ip addr add {address}/24 dev {name}")
    sh(f"ip link set {name} up && ip link set far-{name} up")
if "--localhost" in sys.argv:
    os.environ["ROS_AUTOMATIC_DISCOVERY_RANGE"] = "LOCALHOST"
robot, teammate = robots(2, [{"name": "/notes", "type": "finding"}])
robot.start_bridge()
got = robot.chat(period=0.2, depth=1000)
client, written = rille.Client(teammate.node.dir), []
remote = lambda: [text for text in got if text != "local"]
counts = lambda: [got.count("local"), teammate.stored("finding", "/notes").count("local")]


def write_for(seconds: float) -> None:
    end = now() + seconds
    while now() < end:
        written.append(str(len(written)))
        client.write("finding", "/notes", cdr(written[-1]))
        time.sleep(0.2)


need(lambda: write_for(1) or min(len(remote()), *counts()) > 10, "messages flow", 60)
before = counts()
if "--down" in sys.argv:
    sh("ip link set wlan0 down && ip addr flush dev wlan0")
elif "--other" in sys.argv:
    sh("ip link set eth0 down && ip addr flush dev eth0")
elif not CONTROL:
    sh("ip addr flush dev wlan0 && ip addr add 192.0.2.2/24 dev wlan0")
write_for(SECONDS)
if "--back" in sys.argv:
    sh("ip addr flush dev wlan0 && ip addr add 192.0.2.1/24 dev wlan0")
    time.sleep(20)
until(lambda: remote() == written, 3)
local, outward = (count - then for count, then in zip(counts(), before))
assert local > 2 * SECONDS, "the ROS programs have lost each other too"
verdict(
    remote() == written and outward >= 0.8 * local,
    f"the subscriber got {len(remote())} of a teammate's {len(written)} messages, and in the last {SECONDS} s {local} of a local "
    f"publisher's; the teammate's node got {outward} of those; the bridge logged {robot.warnings()!r}",
)
