"""A warning reaches a neighbour within 500 ms (P6), teams of up to 128 work (limits.md), and "each absent teammate is called twice a second" (guide/radios.md).

Model-written. Only the kernel is between the nodes: a cable, unicast, and `shared = false`, as the guide advises for a switch. Two nodes write poses, and the
others of the team are switched off. Each absent one is called 16 times a second. Those frames wait 3 s for ARP, and count against the one socket's buffer:
42 kB for each absent teammate. Once that is full, the frames for the present teammate are refused too, and the link to it goes down every 3 s.

Twice as many are absent as the host's buffer allows: 20 with the usual `net.core.wmem_max` of 212992, and 99 with 1 MiB or more.

--control: the absent addresses have permanent ARP entries, so the same frames do not wait.
"""

import time
from pathlib import Path

from tamper_lab import CONTROL, Air, background, default_team, need, run, verdict, wait

buffer = 2 * min(1 << 20, int(Path("/proc/sys/net/core/wmem_max").read_text()))
names = [f"n{place}" for place in range(2 + int(buffer / 42_000 * 2))]
air = Air("n0", "n1")
a, b = air.nodes.values()
run(f"ip link add wlan0 netns {a.pid} type veth peer name wlan0 netns {b.pid}")
for host, node in enumerate([a, b], 1):
    node.ip(f"address add 10.0.0.{host}/24 dev wlan0"), node.ip("link set wlan0 up")
    for absent in range(3, len(names) + 1) if CONTROL else ():
        node.ip(f"neighbour add 10.0.0.{absent} lladdr 02:00:00:00:01:{absent:02x} dev wlan0")
default_team(
    air,
    *["--addresses", ",".join(f"10.0.0.{host}" for host in range(1, len(names) + 1))],
    *["--roles", ",".join(f"{name}=member" for name in names[3:])],
    names=names,
    edit=lambda text: text.replace("mtu = 1500", "mtu = 1500\nshared = false"),
)
a.start()
warnings = b.start().watch("warning")
need(wait(lambda: a.links()["n1"], 90), "the nodes do not meet")


def drive(node) -> None:
    while True:
        node.offer("pose", node.name), time.sleep(0.1)


background(drive, a), background(drive, b)
for _ in range(150):
    a.offer("warning"), time.sleep(0.2)
time.sleep(2)
in_time = sum(delivered - written < 0.5 for _, _, written, delivered, _ in warnings)
calls = a.client.status().counters.frames_sent / 32 / (len(names) - 2)
verdict(
    in_time >= 149,
    f"with {len(names) - 2} teammates absent, {150 - in_time} of 150 warnings are late or lost; about {calls:.0f} frames a second leave for each",
)
