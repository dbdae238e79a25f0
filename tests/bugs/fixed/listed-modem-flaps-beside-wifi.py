"""Nodes follow a teammate that moves or is behind NAT (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

The rover is listed at the fixed address of its modem. It joins a Wi-Fi behind an ordinary NAT router, which becomes its default route.
The base calls the listed address, and the rover answers from that, by Wi-Fi. The base follows to the router, from where nothing gets back.
The link times out, the base calls the listed address again, and so on for ever.

--control: the modem's address is removed at the change.
"""

import time

import lab
from hosts_lab import crosses
from roaming_lab import Pair, internet

base, net, rover = internet(drops_foreign_sources=False, has_carrier_nat=False)
# The router's provider passes only what comes from the router's own address (BCP 38).
net.run("echo 1 > /proc/sys/net/ipv4/conf/home/rp_filter; echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter")
pair = Pair(base, rover, "10.9.0.1,10.8.0.2", is_shared=True)
time.sleep(4)
rover.run(
    "ip addr add 192.168.1.2/24 dev wlan0; ip route add default via 192.168.1.1 metric 600"
    + "; ip addr flush dev lte0" * lab.CONTROL
)
moved = time.monotonic()
time.sleep(3)
for _ in range(25):
    pair.warn(0, 1)
    time.sleep(1.1)
time.sleep(1)
late, took = pair.late(moved, 0, 1), crosses(pair.nodes[0], 20, 200_000)
lab.verdict(
    len(late) <= 1 and took is not None,
    f"200 kB from the base take {took or 'over 20'} s; {pair.describe(moved)}",
)
