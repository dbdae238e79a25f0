#!/usr/bin/env python3
"""A stream's records come in the order in which they were written.

The lander has all of the rover's findings, of three boots. The rover loses its disk beside the lander, and writes as soon as it is up.
For a moment, a replay on the lander gives the new record before older ones. --control: a crash, with the disk intact.
"""

import time

import rille

from clients_lab import CONTROL, need, team
from lab import verdict

lander, rover = team(2, 10_000_000)
reader, writer, count, wrong = rille.Client(lander.dir), rille.Client(rover.dir), 0, []
replay = lambda: [
    int(it.payload) for it in reader.subscribe("finding", follow=False) if isinstance(it, rille.Record)
]
for step in range(16):
    writer.write("finding", "k", b"%d" % count)
    end, count = time.monotonic() + 1.5, count + 1
    while time.monotonic() < end:
        if (got := replay()) != sorted(got) and got not in wrong:
            wrong.append(got)
    need(lambda: len(replay()) == count and rover.json("status").get("in_step"), "the nodes are level")
    rover.kill()
    if step % 4 == 2 and not CONTROL:
        rover.wipe()
    rover.start()
verdict(not wrong, f"replays out of order: {wrong[:3]}; at the end: {replay()}")
