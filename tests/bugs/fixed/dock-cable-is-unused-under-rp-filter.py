"""A node with `interface = ["wlan0", "eth0"]` needs no routes on the host (guide/radios.md). In 0.8.0 its bulk takes the faster cable.

Unicast, with the addresses of `wlan0` listed. The cable of 20 Mbit/s has a subnet of its own, and the hosts have `rp_filter = 1`, as Red Hat sets it.
A frame crosses the cable to the listed address. The answer leaves from that address, by the cable, and the other host drops it.
0.8.0 answered from the cable's address. So bulk crawls over the radio of 1 Mbit/s.

--control: `rp_filter = 0`.
"""

import subprocess
import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait

air = Air("a", "b")
air.add("wlan0")
air.add("eth0", rate=20e6, shared=False)
air.set("wlan0", delay=0.003)
both = lambda text: text.replace('kind = "unicast"\n', 'kind = "unicast"\ninterface = ["wlan0", "eth0"]\n')
a, b = default_team(air, "--addresses", "10.0.0.1,10.0.0.2", edit=both)
for node in a, b:
    line = f"echo {int(not CONTROL)} | tee /proc/sys/net/ipv4/conf/*/rp_filter"
    subprocess.run(["nsenter", "-t", str(node.pid), "-n", "sh", "-c", line], check=True, capture_output=True)
at_a, at_b = a.start().watch("finding"), b.start().watch("finding")
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")
time.sleep(5)
times = []
for writer, seen in (a, at_b), (b, at_a):
    for _ in range(40):
        writer.write("finding", size=60_000)
    times.append(wait(lambda seen=seen: len(seen) >= 40, 20))
verdict(
    all(took and took < 8 for took in times),
    "2.4 MB take "
    + " and ".join(f"{took:.1f} s" if took else "over 20 s" for took in times)
    + ", there and back",
)
