"""Without broadcast, relays that are switched off keep five running neighbours from getting each other's warnings.

--scattered: the five are members, scattered among 119 absent nodes.
--control: the five come first in the team file, or among its members.
"""
# Variants: --scattered

import sys
import threading
import time

import rille

import record_lab as lab
import shim

lab.Channel = lambda *_, **__: shim.Radio()  # It has no limit on places, and all its links are up.
size = 124
if "--scattered" in sys.argv:
    running = range(3, 8) if lab.CONTROL else range(40, size, 20)
    roles = dict.fromkeys(range(3, size), "member")
else:
    running = range(5) if lab.CONTROL else range(size - 5, size)
    roles = {i: "relay" for i in range(size) if i not in running}
types = [lab.kind("warn", "all", "time-sensitive", expiry="2s")]
radio, nodes = lab.team(size, types, broadcast=False, rate=4_000_000, roles=roles)
nodes = [nodes[i] for i in running]
clients, sent, got = [rille.Client(n.start().dir) for n in nodes], {}, {}


def follow(place, events):
    for event in events:
        if isinstance(event, rille.Record):
            got[place, event.id] = time.monotonic()


for place, client in enumerate(clients):
    threading.Thread(target=follow, args=(place, client.subscribe("warn")), daemon=True).start()
time.sleep(2)
for _ in range(15):
    for client in clients:
        called = time.monotonic()
        sent[client.write("warn", "k", b"rock").id] = called
    time.sleep(0.5)
time.sleep(1)
delays = [
    got.get((place, record), 1e9) - called
    for record, called in sent.items()
    for place in range(5)
    if record.origin != nodes[place].name
]
late = sum(delay > 0.5 for delay in delays)
lab.verdict(
    late < 6,
    f"from 2 s after the start, {late} of {len(delays)} deliveries were late, and {sum(d > 1e6 for d in delays)} never came",
)
