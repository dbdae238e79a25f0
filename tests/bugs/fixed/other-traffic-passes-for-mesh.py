"""Writes are refused only for lack of air, and bulk takes the rest (P6).

Model-written. Five nodes start on one plain channel of 2 Mbit/s, which nobody repeats. For 20 s three other radios take 70% of it, in bursts.
The nodes may take that for a mesh's copies, but not on the free channel. --control: no other traffic. --auto: the default rate.
"""

import subprocess
import sys
import time

import rille

import lab
from tamper_lab import CONTROL, Air, background, default_team, need, verdict, wait

OTHER = """
import random, socket, time
out = socket.socket(type=socket.SOCK_DGRAM)
out.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
at = time.monotonic()
end = at + 20
while at < end:
    for _ in range(8):
        out.sendto(bytes(1200), ("10.0.0.255", 9))
    at += random.expovariate(5.1)
    time.sleep(max(0, min(at, end) - time.monotonic()))
"""

air = Air(*"abcdexyz")
air.add("wlan0", rate=2e6)
air.set("wlan0", loss=0.03)
others = [air.nodes.pop(name) for name in "xyz"]
nodes = default_team(air, "--interface", "wlan0", *["--rate-bps", "2000000"] * ("--auto" not in sys.argv))
free = time.monotonic() + 20
for other in [] if CONTROL else others:
    lab.started.append(subprocess.Popen(["nsenter", "-t", str(other.pid), "-n", sys.executable, "-c", OTHER]))
warnings = [node.start().watch("warning") for node in nodes]
images, refused = nodes[0].watch("image"), []
need(wait(lambda: any(nodes[0].links().values()), 60), "the nodes do not meet")
for node in nodes[1:]:
    for _ in range(150):
        node.write("image", "", 20_000)


def drive(node) -> None:
    while True:
        for kind in ["pose"] * 10 + ["warning"]:
            try:
                node.write(kind)
            except rille.OverRate:
                refused.append(time.monotonic())
            time.sleep(0.1 * (kind == "pose"))


for node in nodes:
    background(drive, node)
time.sleep(free + 20 - time.monotonic())
kbps = sum(size for *_, delivered, size in images if delivered > free + 5) * 8 // 15_000
late = sum(delivered - written > 0.5 for got in warnings for _, _, written, delivered, _ in got)
needless = sum(at > free + 5 for at in refused)
verdict(
    kbps > 800 and not needless,
    f"from 5 to 20 s after the channel is free, {kbps} kbit/s arrive and {needless} writes are refused; {late} warnings were late in all",
)
