"""A node resumes when its interface changes its address (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

IPv6, and only the base's address is listed. The rover's network gets a new prefix. As always, its old address stays on the interface, deprecated,
and the host sends from the new one. Nothing leads to the old prefix any more. The rover keeps to the old address, since that is on the same device.
Once the link is down it sends a copy from the new one too, but the old one comes first, and the base ignores the repeat.

--idle: `shared = false`, the link is idle, and only the base writes.
--control: the old address is removed.
"""

import sys
import time

import lab
from hosts_lab import Host, cable
from roaming_lab import Pair

IDLE = "--idle" in sys.argv
base, net, rover = Host(), Host(), Host()
cable(base, "eth0", net, "base"), cable(rover, "wlan0", net, "lan")
base.run("ip addr add fd09::1/64 dev eth0; ip route add default via fd09::ff")
net.run("echo 1 > /proc/sys/net/ipv6/conf/all/forwarding; ip addr add fd09::ff/64 dev base")
net.run("ip addr add fe80::ff/64 dev lan; ip route add fd01::/64 dev lan")
rover.run("ip addr add fd01::2/64 dev wlan0; ip route add default via fe80::ff dev wlan0")
pair = Pair(base, rover, "[fd09::1]:7455,", is_shared=not IDLE)
time.sleep(16 if IDLE else 4)
net.run("ip route add fd02::/64 dev lan")
old = "del fd01::2/64 dev wlan0" if lab.CONTROL else "change fd01::2/64 dev wlan0 preferred_lft 0"
rover.run(f"ip addr add fd02::2/64 dev wlan0; ip addr {old}")
net.run("ip route del fd01::/64")
moved = time.monotonic()
time.sleep(1)
for _ in range(80):
    pair.warn(*(0,) if IDLE else (0, 1))
    time.sleep(0.25)
time.sleep(1)
lab.verdict(len(pair.late(moved, 0, 1)) <= 1, pair.describe(moved))
