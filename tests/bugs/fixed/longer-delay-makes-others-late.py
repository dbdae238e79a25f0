#!/usr/bin/env python3
"""Between two awake neighbours whose link is up, a time-sensitive record arrives within 500 ms (P6).

Team Kestrel: eight nodes on 1 Mbps of multicast with 10% loss. Six write poses at 10 Hz and a warning a second, behind a backlog.
Then the frames to and from `lander-b` alone take 600 ms longer. Its own records are not counted. Warnings between the other seven,
whose links have no delay, are late for the next half minute.

--control: `lander-b` has the same delay from the start.
--delay SECONDS: another one.
"""

import random
import sys
import time

from radios_lab import CONTROL, MESH, Air, background, need, now, verdict, wait

DELAY = float(sys.argv[sys.argv.index("--delay") + 1]) if "--delay" in sys.argv else 0.6
air = Air("lander-b", "lander-a", *(f"rover-{n}" for n in range(1, 7)))
air.add("wlan0")
far, *others = nodes = air.init(MESH)
air.set("wlan0", loss=0.1), air.set("wlan0", "lander-b", delay=DELAY * CONTROL)
for node in nodes:
    node.start()
need(wait(lambda: all(far.links().values()), 30), "the team does not meet")
seen, written, stalls = {node.name: node.watch("warning") for node in others}, [], []


def write(node, kind, gap):
    time.sleep(random.random())
    while True:
        start = now()
        node.write(kind)
        written.extend([(node.name, start, now())] * (kind == "warning"))
        time.sleep(max(0, start + gap * random.uniform(0.9, 1.1) - now()))


for node in others[1:]:
    for _ in range(60):
        node.write("map.fine", size=50_000)
    background(write, node, "pose", 0.1), background(write, node, "warning", 1)
time.sleep(10)

air.set("wlan0", "lander-b", delay=DELAY)
start = now()
while (before := now()) < start + 43:
    time.sleep(0.01)
    stalls += [before] * (now() - before > 0.11)
delays = [
    next((it[3] - called for it in seen[listener] if it[0] == origin and called <= it[2] <= saved), 9)
    for origin, called, saved in list(written)
    if start < called < start + 40
    and saved - called < 0.1
    and not any(abs(called - stall) < 1 for stall in stalls)
    for listener in seen
    if listener != origin
]
need(len(delays) > 1000, f"the host is too busy: only {len(delays)} deliveries count")
late = sum(delay > 0.5 for delay in delays)
verdict(
    late <= 2,
    f"{late} of {len(delays)} warnings between the other nodes are late or missing; the slowest that came took {max(it for it in delays if it < 9):.2f} s",
)
