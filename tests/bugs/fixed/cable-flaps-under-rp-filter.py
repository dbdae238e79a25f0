"""A node with `interface = ["wlan0", "eth0"]` needs no routes on the host (guide/radios.md), and a warning reaches a neighbour within 500 ms (P6).

Unicast, with the addresses of `wlan0` listed. The cable has a subnet of its own, and the hosts have `rp_filter = 2`, as systemd sets it.
`wlan0` is taken down. A call crosses the cable from the cable's address to the listed one. Each end answers from the listed one, to which
the other has no route back, and so drops it. The link times out, calls restore it, both ends go back to the dead path, and so on for ever.

--strict: `rp_filter = 1`, and `wlan0` is only out of range.
--control: `rp_filter = 0`.
"""

import subprocess
import sys
import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait

STRICT = "--strict" in sys.argv
air = Air("a", "b")
air.add("wlan0")
air.add("eth0", rate=50e6, shared=False)
both = lambda text: text.replace('kind = "unicast"\n', 'kind = "unicast"\ninterface = ["wlan0", "eth0"]\n')
a, b = default_team(air, "--addresses", "10.0.0.1,10.0.0.2", edit=both)
for node in a, b:
    line = f"echo {0 if CONTROL else 1 if STRICT else 2} | tee /proc/sys/net/ipv4/conf/*/rp_filter"
    subprocess.run(["nsenter", "-t", str(node.pid), "-n", "sh", "-c", line], check=True, capture_output=True)
seen = [a.start().watch("warning"), b.start().watch("warning")]
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")
time.sleep(3)
if STRICT:
    air.set("wlan0", up="--both" in sys.argv)
else:
    a.ip("link set wlan0 down"), b.ip("link set wlan0 down")
time.sleep(3)
findings = b.watch("finding")
for _ in range(60):
    a.write("warning"), b.write("warning"), a.write("finding", size=10_000), time.sleep(0.5)
time.sleep(1)
in_time = sum(delivered - written < 0.5 for got in seen for _, _, written, delivered, _ in got)
verdict(
    in_time >= 116,
    f"of 120 warnings from 3 to 33 s after the change, {120 - sum(map(len, seen))} never come, and {in_time} are in time; "
    f"{len(findings)} of 60 findings come",
)
