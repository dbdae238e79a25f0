#!/usr/bin/env python3
"""A want gives each change or deletion, and goes on exactly where it was after a restart of its node (wants.md, api.md).

A planner keeps the values of a want. Its node restarts, and a teammate deletes a tile. The program reads that tile with `get`
before it next reads from the want. The want then never gives the deletion, so the planner keeps the tile.
--own: the same client deletes the tile, and reads nothing. --control: no restart.
"""


# Variants: --own

import sys
import time

import rille

from files_lab import CONTROL, Team, need, verdict

rover, lander = Team("rover", "lander").start()
client, other = rille.Client(rover.dir), rille.Client(lander.dir)
other.write("map.coarse", "3/4", b"the way is clear")
want, tiles = client.want("map.coarse", prefix="3/"), {}


def follow_until(key: str) -> None:
    while key not in tiles:
        change = want.next(30)
        if isinstance(change, rille.Record):
            tiles[change.key] = change.payload
        else:
            tiles.pop(change.key, None)


follow_until("3/4")
if not CONTROL:
    rover.stop()
    rover.start()
if "--own" in sys.argv:
    client.delete("map.coarse", "3/4")
else:
    other.delete("map.coarse", "3/4")
    need(lambda: client.get("map.coarse", "3/4").record is None, 30, "the deletion arrives")
for key in "3/5", "3/6":
    other.write("map.coarse", key, b"later")
    follow_until(key)
    time.sleep(2)
verdict(
    "3/4" not in tiles,
    f"the node has {[it.key for it in client.scan('map.coarse')]}, and the want's reader {list(tiles)}",
)
