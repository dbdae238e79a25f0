"""Replayed frames are rejected (wire/format.md), and nodes work with a fallback address that all robots share (guide/radios.md).

The defaults of `rille init --interface wlan0`. Both robots have the maker's 10.0.0.100 first, and then an address of their own. They work.
A proxy at 10.0.0.9 then repeats one datagram of `a`: its list of addresses, which is not authenticated. `a` takes all its addresses for shared, goes back to
the fallback, and is never heard again until it restarts.

--control: the proxy repeats one of its sealed frames.
"""

import struct
import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait, with_payload

air = Air("a", "b")
air.add("wlan0")
a, b = default_team(air, "--interface", "wlan0")
for host, node in enumerate([a, b], 1):
    node.ip("address flush dev wlan0")
    node.ip("address add 10.0.0.100/24 dev wlan0"), node.ip(f"address add 10.0.0.{host}/24 dev wlan0")
a.start()
findings = b.start().watch("finding")
a.write("finding")
need(wait(lambda: findings, 20), "the nodes do not meet")

old = next(
    it for it in air.ask("record", "wlan0") if it[11] == 1 and it[42:].startswith(b"rille ip") != CONTROL
)
air.ask(
    "play", "wlan0", "a", [with_payload(old[:26] + struct.pack("4B", 10, 0, 0, 9) + old[30:], old[42:])], 0
)
time.sleep(2)
a.write("finding")
took = wait(lambda: findings[1:], 40)
verdict(
    bool(took),
    f"the next finding arrives after {took:.1f} s"
    if took
    else f"the next finding has not arrived after 40 s; b's links: {b.links()}",
)
