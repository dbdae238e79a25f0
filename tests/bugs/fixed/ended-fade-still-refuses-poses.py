"""A time-sensitive write is refused only if the load takes over half of the air (reference/promises.md).

Team Kestrel on 1 Mbps of multicast, with no backlog: six rovers write poses at 10 Hz, and warnings. The channel fades to 60 kbps
for 18 s, and recovers, up to three times. The nodes keep the rate of the fade, and go on refusing writes with `OverRate` on air that is mostly idle.

--control: no fade.
"""

import random
import time

import rille

from radios_lab import CONTROL, MESH, Air, background, need, now, verdict, wait

air = Air("lander-a", "lander-b", *(f"rover-{n}" for n in range(1, 7)))
air.add("wlan0")
nodes = air.init(MESH)
air.set("wlan0", loss=0.05)
for node in nodes:
    node.start()
need(wait(lambda: all(nodes[0].links().values()), 20), "the team does not meet")
calls = []


def write(node, kind, gap):
    while True:
        start, error = now(), None
        try:
            node.write(kind)
        except rille.OverRate as refusal:
            error = refusal
        calls.append((start, error))
        time.sleep(max(0, start + gap() - now()))


for node in nodes[2:]:
    background(write, node, "pose", lambda: 0.1)
    background(write, node, "warning", lambda: random.expovariate(2))
time.sleep(5)
for fade in range(1, 4):
    air.ask("tune", "wlan0", rate=1e6 if CONTROL else 60e3)
    time.sleep(18)
    air.ask("tune", "wlan0", rate=1e6)
    ended = now()
    time.sleep(16)
    last = [error for start, error in list(calls) if start > ended + 10]
    refused = list(filter(None, last))
    if refused:
        print(
            refused[-1],
            *(it for node in nodes for it in node.client.status().problems if "kb" in it),
            sep="\n",
        )
        break
verdict(
    not refused,
    f"{len(refused)} of {len(last)} writes are refused from 10 to 16 s after fade {fade} has ended",
)
