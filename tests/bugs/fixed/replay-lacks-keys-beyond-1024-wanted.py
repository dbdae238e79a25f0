"""A replay lacks keys that its node has long had, once over 1,024 of them have come early and their writer is away.

n1 has 3,000 keys of n0's. n0 rewrites them behind a backlog, and n1 wants them. n0 then goes to sleep.
Expected: a replay on n1 gives each key that `scan` gives, or a gap.
--control: there are 1,000 keys.
"""

import os
import time

import rille

import lab
from sizes_lab import kind, team

count = 1000 if lab.CONTROL else 3000
n0, n1, n2 = [it.start() for it in team(3, [kind("tile", "latest", "key")], radio="rate_bps = 1_000_000")]
writer = rille.Client(n0.dir)
last = writer.write_batch([("tile", f"near/{i}", b"old") for i in range(count)])[-1]
lab.need(lambda: writer.wait_received(last, "n1", timeout=90), 1, "n1 lacks the tiles")
writer.write_batch([("tile", f"far/{i}", os.urandom(20_000)) for i in range(400)])
writer.write_batch([("tile", f"near/{i}", b"new") for i in range(count)])
with rille.Client(n1.dir).want("tile", prefix="near/") as want:
    wanted = set()
    while len(wanted) < count:
        if (record := want.next(90)).payload == b"new":
            wanted.add(record.key)
n0.stop()


def replay() -> tuple[int, int]:
    events = list(rille.Client(n1.dir).subscribe("tile", follow=False))
    keys = {it.key for it in events if isinstance(it, rille.Record) and it.key.startswith("near/")}
    return len(keys), sum(isinstance(it, rille.Gap) for it in events)


lab.until(lambda: replay()[0] == count, 30, 2)
time.sleep(1)
(given, gaps), scan = replay(), rille.Client(n1.dir).scan("tile", "near/")
read = len(list(scan))
lab.verdict(
    given == read or gaps > 0,
    f"scan gives {read} keys, with in_step {scan.in_step}; a replay gives {given}, and {gaps} gaps",
)
