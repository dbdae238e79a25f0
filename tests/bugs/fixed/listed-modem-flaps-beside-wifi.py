"""Nodes follow a teammate that moves or is behind NAT (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

The rover is listed at the fixed address of its modem. It joins a Wi-Fi behind an ordinary NAT router, which becomes its default route.
The base calls the listed address, and the rover answers from that, by Wi-Fi. The base follows to the router, from where nothing gets back.
The link times out, the base calls the listed address again, and so on for ever.

--control: the modem's address is removed at the change.
"""

import struct
import threading
import time

import rille

import lab
from hosts_lab import Host, cable, crosses, team

base, net, router, rover = Host(), Host(), Host(), Host()
cable(base, "eth0", net, "base"), cable(rover, "lte0", net, "cell")
cable(router, "wan", net, "home"), cable(rover, "wlan0", router, "lan")
base.run("ip addr add 10.9.0.1/24 dev eth0; ip route add default via 10.9.0.254")
FORWARD = "echo 1 > /proc/sys/net/ipv4/ip_forward"
net.run(
    f"{FORWARD}; ip addr add 10.9.0.254/24 dev base; ip addr add 10.8.0.254/24 dev cell; ip addr add 10.7.0.254/24 dev home"
)
router.run(f"""{FORWARD}; ip addr add 10.7.0.1/24 dev wan; ip addr add 192.168.1.1/24 dev lan; ip route add default via 10.7.0.254
echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter
nft 'add table ip nat; add chain ip nat out {{ type nat hook postrouting priority 100; }}; add rule ip nat out oifname wan masquerade'""")
rover.run("ip addr add 10.8.0.2/24 dev lte0; ip route add default via 10.8.0.254 metric 700")
# The router's provider passes only what comes from the router's own address (BCP 38).
net.run("echo 1 > /proc/sys/net/ipv4/conf/home/rp_filter; echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter")

nodes = team(2, "--addresses", "10.9.0.1,10.8.0.2")
for node, host in zip(nodes, (base, rover)):
    node.start(*host.enter)
clients, delays = [rille.Client(node.dir) for node in nodes], [{}, {}]
lab.need(lambda: clients[0].status().peers[0].radios, 20, "the nodes do not meet")


def follow(me: int) -> None:
    for event in clients[me].subscribe("warning"):
        if isinstance(event, rille.Record) and event.id.origin != nodes[me].name:
            written = struct.unpack("d", event.payload)[0]
            delays[1 - me][written] = time.monotonic() - written


for me in 0, 1:
    threading.Thread(target=follow, args=(me,), daemon=True).start()
time.sleep(4)
rover.run(
    "ip addr add 192.168.1.2/24 dev wlan0; ip route add default via 192.168.1.1 metric 600"
    + "; ip addr flush dev lte0" * lab.CONTROL
)
moved, written = time.monotonic(), [[], []]
time.sleep(3)
for _ in range(25):
    for me in 0, 1:
        written[me].append(time.monotonic())
        clients[me].write("warning", "", struct.pack("d", written[me][-1]))
    time.sleep(1.1)
time.sleep(1)
bad = [[at - moved for at in written[me] if delays[me].get(at, 9) > 0.5] for me in (0, 1)]
took = crosses(nodes[0], 20, 200_000)
lab.verdict(
    len(bad[0] + bad[1]) <= 1 and took is not None,
    f"200 kB from the base take {took or 'over 20'} s; "
    + "; ".join(
        f"of the {name}'s {len(written[me])} warnings {len(written[me]) - len(delays[me])} never come and {len(bad[me])} are not in time, "
        f"the last {max(bad[me], default=0):.1f} s after the move"
        for me, name in enumerate(("base", "rover"))
    ),
)
