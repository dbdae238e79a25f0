"""Nodes follow a teammate that moves or is behind NAT (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

Only the base's address is listed. The rover is on a cellular modem, and then joins a Wi-Fi behind an ordinary NAT router, which becomes its
default route. The modem keeps its address. The rover goes on sending from that, now by Wi-Fi, so no answer finds it. Once the link is down it
sends a copy from the right address too, but the wrong one comes first, and the base ignores the repeat.

--idle: `shared = false`, as the guide says for a cellular hub, and the link is idle. The router drops foreign sources. Only the base writes.
--control: the modem's address is removed at the change.
"""

import os
import sys
import time

import lab
from roaming_lab import Pair, internet

IDLE = "--idle" in sys.argv
base, net, rover = internet(drops_foreign_sources=IDLE or "--drop" in sys.argv, has_carrier_nat=True)
pair = Pair(base, rover, "10.9.0.1,", is_shared=not IDLE)
time.sleep(16 if IDLE else 4)
rover.run(
    "ip addr add 192.168.1.2/24 dev wlan0; ip route add default via 192.168.1.1 metric 600"
    + "; ip addr flush dev lte0" * lab.CONTROL
)
if "--lte-dies" in sys.argv:
    net.run("ip link set cell down")
moved = time.monotonic()
time.sleep(float(os.environ.get("W", 1)))
for _ in range(int(os.environ.get("N", 100))):
    pair.warn(*(0,) if IDLE else (0, 1))
    time.sleep(0.25)
time.sleep(1)
lab.verdict(len(pair.late(moved, 0, 1)) <= 1, pair.describe(moved))
