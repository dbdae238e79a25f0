#!/usr/bin/env python3
"""A node that moves to another address is found by each peer that it can reach (operating/deployment.md), and P6 holds.

`a` and `b` have a unicast link with `shared = false`, and are idle, so each sends a frame in 25 s. `b` gets a new address, as from
DHCP. It tells nobody until its next such frame, and `a`'s warnings go to the old address until then, and expire.

--control: the link has not fallen idle, because `a` has written a finding just before.
"""

import time

from radios_lab import CONTROL, Air, need, verdict, wait

air = Air("a", "b")
air.add("wlan0", shared=False)
a, b = air.init('[radio]\nrate_bps = 1_000_000\nshared = false\n[transport]\nkind = "unicast"\n')
a.start(), b.start()
warnings = b.watch("warning")
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")
time.sleep(16)
if CONTROL:
    a.write("finding")
time.sleep(1)

b.ip("-4 addr flush dev wlan0"), b.ip("addr add 10.0.0.77/24 dev wlan0")
time.sleep(2)
for _ in range(50):
    a.write("warning")
    time.sleep(0.5)
in_time = sum(delivered - written < 0.5 for _, _, written, delivered, _ in warnings)
verdict(
    in_time >= 47,
    f"of 50 warnings from 2 to 27 s after the change, {50 - len(warnings)} never come and {len(warnings) - in_time} are late",
)
