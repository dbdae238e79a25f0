#!/usr/bin/env python3
"""A flipped bit costs at most 4 KiB.

Out of range, a writes a tile, 20 kB of noise, and the tile's next version, which is stored as a delta. A bit flips in the first
version. b must still get the second. `--control` flips nothing.
"""

import os
import random
import time

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
team.groups()
first = bytes(random.Random(1).choices([0, 100, 255], [8, 1, 1], k=4096))
second = bytes([100]) * 8 + first[8:]
fence, noise = os.urandom(300), os.urandom(20_000)
with a.client() as client:
    client.write_batch([("map.fine", "fence", fence), ("map.fine", "tile", first)])
    client.write("map.fine", "noise", noise)
    client.write("map.fine", "tile", second)
    client.write("map.fine", "last", noise)
time.sleep(1)
a.stop()
path = next(path for path in (a.dir / "log").iterdir() if fence in path.read_bytes())
content = path.read_bytes()
at = content.index(fence) + len(fence) + 100
with path.open("r+b") as file:
    os.pwrite(file.fileno(), bytes([content[at] ^ (not lab.CONTROL)]), at)
a.start()
team.join()


def records() -> list[rille.Record]:
    with b.client() as client:
        return [e for e in client.subscribe("map.fine", follow=False) if isinstance(e, rille.Record)]


lab.need(lambda: "last" in [record.key for record in records()], 80, "the stream did not go on")
tiles = [record.payload == second for record in records() if record.key == "tile"]
lab.verdict(any(tiles), f"b has {len(tiles)} of the tile's two versions")
