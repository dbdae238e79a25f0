"""Nodes resume when an interface changes its address (guide/radios.md), and `all` records arrive once links allow (P3).

The defaults of `rille init --addresses 10.0.0.1,10.0.0.2`, on a mesh with host routes, as OLSR and Babel make them. `b` gets a second address,
ahead of its listed one, so its frames leave from that. `a` has no route to it. `a` hears `b`, takes the new address, and never again tries the listed one,
which works all the while. Nothing flows from `a`, and no warning from `b`.

--control: the second address comes after the listed one.
"""

import subprocess
import sys
import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait

air = Air("a", "b")
air.add("wlan0")
a, b = default_team(air, "--addresses", "10.0.0.1,10.0.0.2")
findings, warnings = b.start().watch("finding"), a.start().watch("warning")
need(wait(lambda: a.links()["b"], 20), "the nodes do not meet")

b.ip("address flush dev wlan0")
for address in ["192.168.7.2", "10.0.0.2"][:: -1 if CONTROL else 1]:
    b.ip(f"address add {address}/32 dev wlan0")
b.ip("route add 10.0.0.1 dev wlan0")
listener = subprocess.Popen(
    [
        "nsenter",
        "-t",
        str(b.pid),
        "-n",
        "timeout",
        "5",
        sys.executable,
        "-c",
        "import socket; s = socket.socket(type=2); s.bind(('', 9)); print(flush=True); s.recv(9)",
    ],
    stdout=subprocess.PIPE,
)
listener.stdout.readline()
subprocess.run(["nsenter", "-t", str(a.pid), "-n", "bash", "-c", "echo > /dev/udp/10.0.0.2/9"])
need(listener.wait() == 0, "the listed address does not work")

time.sleep(2)
a.write("finding")
for _ in range(80):
    b.write("warning"), time.sleep(0.5)
verdict(
    bool(findings) and len(warnings) >= 78,
    f"in 40 s, {len(findings)} of 1 finding reaches b, and {len(warnings)} of 80 warnings reach a",
)
