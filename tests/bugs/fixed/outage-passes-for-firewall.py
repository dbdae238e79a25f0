"""Four nodes come out of ordinary outages, on a radio that loses a tenth of its frames. No link ever works one way only.

Status must not raise the problem "This node hears X, which does not hear it. Check for blocked broadcast or a firewall".
With --control there are no outages.
"""

import subprocess
import time

import rille

import lab
from lab import CONTROL, FOLDER, need, verdict
from shim import Channel

radio, names, everybody = (
    Channel(1_000_000, queue_frames=64),
    ["lander", "rover-1", "rover-2", "rover-3"],
    range(4),
)
words = ["init", FOLDER / "team", "--nodes", ",".join(names), "--shim", radio.address]
subprocess.run([lab.RILLE, *words], check=True, capture_output=True)
radio.groups(everybody, percent=90)
nodes = [lab.Node(FOLDER / "team" / name).start() for name in names]
clients = [rille.Client(node.dir) for node in nodes]
need(lambda: all(client.status().voting for client in clients), 90, "the nodes do not all vote")
time.sleep(5)

alarms = []
for _ in range(4):
    if not CONTROL:
        radio.groups()
    time.sleep(8)
    radio.groups(everybody, percent=90)
    end, seen = time.monotonic() + 4, []
    while time.monotonic() < end:
        seen += [
            (time.monotonic(), it)
            for client in clients
            for it in client.status().problems
            if "firewall" in it
        ]
        time.sleep(0.02)
    if seen:
        alarms.append(f"{seen[-1][0] - seen[0][0]:.2f} s")
        text = seen[0][1]
logged = sum(line.count("WARN This node hears") for node in nodes for line in node.log().splitlines())
verdict(
    not alarms,
    f"{len(alarms)} of 4 rounds had the problem, for {alarms}, with {logged} warnings in the logs. {text if alarms else ''}",
)
