"""A warning reaches a neighbour within 500 ms if an fsync takes 50 ms (P6, assumptions.md).

A node rewrites some of 6,000 keys beside large tiles, and writes ten warnings a second. `strace` makes each of its fsyncs take 41 ms.
The step that puts new checkpoints in place takes four fsyncs, and warnings wait behind them.

--control: an fsync takes 10 ms.
"""

import os
import random
import struct
import threading
import time

import rille

import lab

a, b = lab.team(2)
delay = f"inject=fsync,fdatasync:delay_exit={10_000 if lab.CONTROL else 41_000}"
a.start(*"strace -f -qq --seccomp-bpf -D -o /dev/null -e trace=fsync,fdatasync -e".split(), delay)
b.start()
time.sleep(2)
got, rewrites, last, now = [], [], False, time.monotonic


def listen() -> None:
    for event in rille.Client(b.dir).subscribe("warning"):
        if isinstance(event, rille.Record):
            got.append((struct.unpack("d", event.payload)[0], now()))


def map_out() -> None:
    client = rille.Client(a.dir)
    while True:
        keys = [("map.coarse", f"{random.randrange(6000):0100}", b"v") for _ in range(400)]
        client.write_batch([*keys, ("map.coarse", str(random.randrange(5)), os.urandom(500_000))])


for work in (listen, map_out):
    threading.Thread(target=work, daemon=True).start()
client, end, written, file = rille.Client(a.dir), now() + 90, 0, a.dir / "log/checkpoint-a"
while now() < end:
    threading.Thread(target=client.write, args=("warning", "", struct.pack("d", now()))).start()
    written += 1
    if (inode := file.exists() and file.stat().st_ino) != last:
        last = inode
        rewrites.append(now())
    time.sleep(0.1)
time.sleep(2)
late = [(at, came - at) for at, came in got if came - at > 0.5]
near = sum(any(abs(at - then) < 0.6 for then in rewrites) for at, _ in late)
lab.verdict(
    not late and len(got) == written,
    f"of {written} warnings {written - len(got)} are lost and {len(late)} late, {near} of those at one of "
    f"{len(rewrites)} rewrites; the slowest took {max(came - at for at, came in got):.2f} s",
)
