"""A node resumes when its interface changes its address (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

IPv6, and only the base's address is listed. The rover's network gets a new prefix. As always, its old address stays on the interface, deprecated,
and the host sends from the new one. Nothing leads to the old prefix any more. The rover keeps to the old address, since that is on the same device.
Once the link is down it sends a copy from the new one too, but the old one comes first, and the base ignores the repeat.

--idle: `shared = false`, the link is idle, and only the base writes.
--control: the old address is removed.
"""

import struct
import sys
import threading
import time

import rille

import lab
from hosts_lab import Host, cable, team

IDLE = "--idle" in sys.argv
base, net, rover = Host(), Host(), Host()
cable(base, "eth0", net, "base"), cable(rover, "wlan0", net, "lan")
base.run("ip addr add fd09::1/64 dev eth0; ip route add default via fd09::ff")
net.run("echo 1 > /proc/sys/net/ipv6/conf/all/forwarding; ip addr add fd09::ff/64 dev base")
net.run("ip addr add fe80::ff/64 dev lan; ip route add fd01::/64 dev lan")
rover.run("ip addr add fd01::2/64 dev wlan0; ip route add default via fe80::ff dev wlan0")

nodes = team(2, "--addresses", "[fd09::1]:7455,")
for node, host in zip(nodes, (base, rover)):
    file = node.dir / "team.toml"
    if IDLE:
        file.write_text(file.read_text().replace("mtu = 1500", "mtu = 1500\nshared = false"))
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
time.sleep(16 if IDLE else 4)
net.run("ip route add fd02::/64 dev lan")
old = "del fd01::2/64 dev wlan0" if lab.CONTROL else "change fd01::2/64 dev wlan0 preferred_lft 0"
rover.run(f"ip addr add fd02::2/64 dev wlan0; ip addr {old}")
net.run("ip route del fd01::/64")
moved, written = time.monotonic(), [[], []]
time.sleep(1)
for _ in range(80):
    for me in (0,) if IDLE else (0, 1):
        written[me].append(time.monotonic())
        clients[me].write("warning", "", struct.pack("d", written[me][-1]))
    time.sleep(0.25)
time.sleep(1)
bad = [at - moved for me in (0, 1) for at in written[me] if delays[me].get(at, 9) > 0.5]
count = sum(map(len, written))
lab.verdict(
    len(bad) <= 1,
    f"of {count} warnings {count - sum(map(len, delays))} never come and {len(bad)} are not in time, the last {max(bad, default=0):.1f} s after the change",
)
