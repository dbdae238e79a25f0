"""A warning reaches a neighbour within 500 ms (P6).

As `second-address-parts-teammates-for-good`, with `shared = false` and an idle link. `b`'s host chooses a source to which `a` has no route, and the
nodes have settled on the listed one. Once `a` has dozed for 10 s, `b`'s frames leave from the host's choice first, so `a` goes back to that address.
`b` excuses the silence and says that it hears `a`, so `a` tries nothing else, and its warnings are lost.

--control: the second address comes after the listed one.
"""

import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait

air = Air("a", "b")
air.add("wlan0", shared=False)
own_air = lambda text: text.replace("mtu = 1500", "mtu = 1500\nshared = false")
a, b = default_team(air, "--addresses", "10.0.0.1,10.0.0.2", edit=own_air)
b.ip("address flush dev wlan0")
for address in ["192.168.7.2", "10.0.0.2"][:: -1 if CONTROL else 1]:
    b.ip(f"address add {address}/32 dev wlan0")
b.ip("route add 10.0.0.1 dev wlan0")
a.start()
warnings = b.start().watch("warning")
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")
time.sleep(42)
for _ in range(30):
    a.write("warning"), time.sleep(0.5)
time.sleep(1)
in_time = sum(delivered - written < 0.5 for _, _, written, delivered, _ in warnings)
verdict(
    in_time == 30,
    f"of 30 warnings on the idle link, {30 - len(warnings)} never come and {in_time} are in time",
)
