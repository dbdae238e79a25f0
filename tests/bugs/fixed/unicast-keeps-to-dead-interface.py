#!/usr/bin/env python3
"""A radio that fails costs only its own links (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

`a` and `b` use unicast with `interface = ["wlan0", "eth0"]`, and reach each other on both. Their listed addresses are those of
`wlan0`. The cable is pulled: `eth0` goes down on both. For 10 s they send only to `eth0`, which they know to be down, and warnings expire.

--control: the same with multicast.
"""

import time

from radios_lab import CONTROL, Air, need, verdict, wait

air = Air("a", "b")
air.add("wlan0")
air.add("eth0", rate=50e6, shared=False)
air.set("wlan0", delay=0.005)
a, b = air.init(
    f'[radio]\nrate_bps = 1_000_000\n[transport]\nkind = "{"multicast" if CONTROL else "unicast"}"\ninterface = ["wlan0", "eth0"]\n'
)
a.start(), b.start()
warnings = b.watch("warning")
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")
time.sleep(5)
need(air.ask("sent").get(("eth0", "a"), [0])[0] > 8, "the cable is not in use")

a.ip("link set eth0 down"), b.ip("link set eth0 down")
time.sleep(1)
for _ in range(30):
    a.write("warning")
    time.sleep(0.5)
in_time = sum(delivered - written < 0.5 for _, _, written, delivered, _ in warnings)
verdict(
    in_time >= 28,
    f"of 30 warnings from 1 to 16 s after the cable is pulled, {30 - len(warnings)} never come and {len(warnings) - in_time} are late",
)
