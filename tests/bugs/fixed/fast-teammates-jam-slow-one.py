"""A warning reaches a neighbour within 500 ms behind any backlog (P6), with the default rate.

Model-written. The defaults of `rille init`, and only the kernel between the nodes. Two landers and a laptop are on a switch of 100 Mbit/s. A rover is on the
same network through a radio of 1 Mbit/s, which queues 100 frames. One lander has a backlog. It goes by the rate of its fastest listeners, so the
rover's queue is full again and again. Half of the warnings for the rover are late, for as long as the backlog lasts.

--control: `--rate-bps 1000000`.
"""

import os
import time

from tamper_lab import CONTROL, Air, default_team, need, run, verdict, wait

air = Air("lander-a", "lander-b", "laptop", "rover")
run("ip link add br0 up type bridge mcast_snooping 0")
for host, node in enumerate(air.nodes.values(), 1):
    run(f"ip link add port{host} up master br0 type veth peer name wlan0 netns {node.pid}")
    node.ip(f"address add 10.0.0.{host}/24 dev wlan0"), node.ip("link set wlan0 up")
    speed = "1mbit burst 1600" if node.name == "rover" else "100mbit burst 8000"
    run(f"tc qdisc add dev port{host} root tbf rate {speed} limit 150000")
    run(f"nsenter -t {node.pid} -n tc qdisc add dev wlan0 root tbf rate {speed} limit 150000")
nodes = lander, other, _, rover = [
    node.start() for node in default_team(air, "--interface", "wlan0", *["--rate-bps", "1000000"] * CONTROL)
]
at_rover, at_other = rover.watch("warning"), other.watch("warning")
need(wait(lambda: all(rover.links().values()), 90), "the nodes do not meet")
time.sleep(3)
for _ in range(60):
    lander.client.write("image", "", os.urandom(1_000_000))
time.sleep(10)
for _ in range(100):
    lander.write("warning"), time.sleep(0.3)
time.sleep(2)
late = lambda seen: sum(delivered - written > 0.5 for _, _, written, delivered, _ in seen)
need(len(at_other) - late(at_other) >= 99, "this host is too slow")
verdict(
    len(at_rover) - late(at_rover) >= 99,
    f"of 100 warnings from 10 to 40 s into the backlog, {late(at_rover)} reach the rover late and {100 - len(at_rover)} never",
)
