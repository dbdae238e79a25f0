"""A warning reaches a neighbour within 500 ms behind any backlog (P6), with the default rate.

Model-written. The defaults of `rille init`, and only the kernel between the nodes: four are on a bridge whose ports `tc tbf` holds to 1 Mbit/s,
with a burst of 64 kB, as a tariff or a radio's traffic shaper does. Nothing is lost but by overflow. Three nodes have a backlog.
A burst passes at the cable's speed, so pipes open again and again, and fill the queue. Warnings are late for as long as the backlog lasts.

--control: `--rate-bps 1000000`. The same bulk arrives, and no warning takes a fifth of the time.
"""

import os
import time

from tamper_lab import CONTROL, Air, background, default_team, need, run, verdict, wait

air = Air("a", "b", "c", "d")
run("ip link add br0 up type bridge mcast_snooping 0")
for host, node in enumerate(air.nodes.values(), 1):
    run(f"ip link add port{host} up master br0 type veth peer name wlan0 netns {node.pid}")
    run(f"tc qdisc add dev port{host} root tbf rate 1mbit burst 64k latency 2s")
    node.ip(f"address add 10.0.0.{host}/24 dev wlan0"), node.ip("link set wlan0 up")
nodes = default_team(air, "--interface", "wlan0", *["--rate-bps", "1000000"] * CONTROL)
seen = [node.start().watch("warning") for node in nodes]
need(wait(lambda: all(nodes[0].links().values()), 90), "the nodes do not meet")
for node in nodes[1:]:
    for _ in range(40):
        node.client.write("image", "", os.urandom(100_000))
time.sleep(10)


def warn(node) -> None:
    for _ in range(80):
        node.offer("warning"), time.sleep(0.5)


for thread in [background(warn, node) for node in nodes]:
    thread.join()
time.sleep(2.5)
delays, due = [delivered - written for got in seen for _, _, written, delivered, _ in got], 4 * 3 * 80
late = sum(delay > 0.5 for delay in delays)
verdict(
    late + due - len(delays) <= 1,
    f"from 10 to 50 s into the backlog, {late} of {due} deliveries are late and {due - len(delays)} never come; the slowest takes {max(delays):.2f} s",
)
