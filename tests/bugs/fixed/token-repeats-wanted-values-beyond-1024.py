#!/usr/bin/env python3
"""A stored token gets `latest` values a second time, if over 1,024 wanted ones had come ahead of their turn. No fault is needed.

n1 has 3,000 keys. n0 rewrites them behind a backlog, on 1 Mbit/s, and n1 wants them. A program on n1 reads all there is, and stores its token.
Once the backlog has arrived, it goes on from that token.
Expected: each value comes once, as with `--control`, which has 1,000 keys. --cursor: a named cursor has the token.
"""
# Open variants: --cursor

import os
import sys
import time

import rille

import lab
from sizes_lab import kind, level, team

count = 1000 if lab.CONTROL else 3000
n0, n1 = [node.start() for node in team(2, [kind("tile", "latest", "key")], radio="rate_bps = 1_000_000")]
writer = rille.Client(n0.dir)
last = writer.write_batch([("tile", f"near/{i}", b"old") for i in range(count)])[-1]
lab.need(lambda: writer.wait_received(last, "n1", timeout=90), 1, "n1 lacks the tiles")
writer.write_batch([("tile", f"far/{i}", os.urandom(20_000)) for i in range(200)])
writer.write_batch([("tile", f"near/{i}", b"new") for i in range(count)])
with rille.Client(n1.dir).want("tile", prefix="near/") as want:
    wanted = set()
    while len(wanted) < count:
        if (record := want.next(90)).payload == b"new":
            wanted.add(record.key)

replay = rille.Client(n1.dir).subscribe("tile", follow=False)
first = {(it.key, it.version) for it in replay}
lab.need(lambda: sum(key.startswith("far/") for key, _ in first) < 200, 0, "the backlog has arrived already")
lab.need(lambda: level(n0, n1, seconds=120), 0, "the backlog does not arrive")
time.sleep(1)
rille.Client(n1.dir).acknowledge("reader", replay.token())
start = {"cursor": "reader"} if "--cursor" in sys.argv else {"token": replay.token()}
second = [(it.key, it.version) for it in rille.Client(n1.dir).subscribe("tile", **start, follow=False)]
again = first.intersection(second)
lab.verdict(
    not again and sum(key.startswith("near/") for key, _ in [*first, *second]) == count,
    f"{len(first)} records came before the token and {len(second)} after it, of which {len(again)} came twice",
)
