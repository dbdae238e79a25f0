"""Three of eight nodes have been off for 20 s when two others wake. Their status may not call the three "In reach".

With --control that status is read only from 30 s after the waking.
"""

import re
import subprocess
import time

import rille

import lab
from lab import CONTROL, FOLDER, need, verdict
from shim import Channel

radio, names = (
    Channel(1_000_000, queue_frames=64),
    ["lander-a", "lander-b", *[f"rover-{n}" for n in range(1, 7)]],
)
words = ["init", FOLDER / "team", "--nodes", ",".join(names), "--shim", radio.address]
subprocess.run([lab.RILLE, *words], check=True, capture_output=True)
radio.groups(range(8))
nodes = [lab.Node(FOLDER / "team" / name).start() for name in names]
need(lambda: all(node.json("status").get("voting") for node in nodes), 90, "the nodes do not all vote")
for node in nodes[3:]:
    node.kill()
time.sleep(20)
radio.groups()
for node in nodes[3:5]:
    node.start()
radio.groups(range(8))

clients, began, seen = [rille.Client(node.dir) for node in nodes[3:5]], time.monotonic(), []
time.sleep(30 if CONTROL else 0)
while time.monotonic() < began + 35:
    problems = [it for client in clients for it in client.status().problems]
    seen += [(time.monotonic() - began, it) for it in problems if re.search(r'In reach[^.]*"rover-6"', it)]
    time.sleep(0.2)
need(lambda: seen or any("Claims" in it for it in problems), 0, "status has no problem about claims")
verdict(
    not seen,
    f"from {seen[0][0]:.0f} to {seen[-1][0]:.0f} s after the waking: {seen[0][1]}"
    if seen
    else "no absent node is called in reach",
)
