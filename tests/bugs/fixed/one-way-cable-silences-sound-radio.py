"""A radio that fails costs only its own links (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

`a` and `b` use unicast with `interface = ["wlan0", "eth0"]`. The faster one, `eth0`, stops carrying from `a` to `b`, while `wlan0` stays sound
both ways. `b` sends each frame on both, the copy on `eth0` comes first, and so `a` goes on sending only to `eth0`. Warnings expire, both ways, until by chance a copy on `wlan0` wins.

--control: `eth0` fails both ways.
"""

import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait

air = Air("a", "b")
air.add("wlan0")
air.add("eth0", rate=50e6, shared=False)
air.set("wlan0", delay=0.005)
both = lambda text: text.replace('kind = "unicast"\n', 'kind = "unicast"\ninterface = ["wlan0", "eth0"]\n')
a, b = default_team(air, "--addresses", "10.0.0.1,10.0.0.2", edit=both)
seen = [a.start().watch("warning"), b.start().watch("warning")]
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")
time.sleep(5)
need(air.ask("sent").get(("eth0", "a"), [0])[0] > 8, "the cable is not in use")

air.set("eth0", "a", "b", both=CONTROL, up=False)
time.sleep(2)
for _ in range(80):
    a.write("warning"), b.write("warning"), time.sleep(0.5)
time.sleep(1)
in_time = sum(delivered - written < 0.5 for got in seen for _, _, written, delivered, _ in got)
verdict(
    in_time >= 156,
    f"of 160 warnings from 2 to 42 s after the fault, {160 - sum(map(len, seen))} never come, and {in_time} are in time",
)
