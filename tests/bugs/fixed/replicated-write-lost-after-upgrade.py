#!/usr/bin/env python3
"""A write is reported as replicated only once another node has it or a newer version, and then survives the loss of one disk (P2).

A team of three is upgraded from 0.5.0, robot by robot. It needs the Python client.
1. n1 is upgraded, deletes the map "site", and sleeps.
2. Three seconds later n0, still on 0.5.0, writes "site", 0.7 MB of other tiles, "site" again, and 5.3 MB more.
3. n0 and n2 are upgraded. n0 sends its backlog, and its program waits for the first write of "site" to be replicated.
   After 3 s the program writes "site" a third time, which is at the backlog's end.
4. After 10 s n1 wakes. As soon as the wait ends, n0 loses its disk, and starts on an empty one.

The wait says "replicated", so one of the three writes must still exist. All are later than the deletion.
--control: n0 is upgraded before it writes.
"""

import os
import shutil
import threading
import time

import rille

from ops_lab import CONTROL, RILLE, meet, program, team, until, verdict

writer, deleter, neighbour = nodes = team(3, binary=program("RILLE_05"))
meet(*(node.start() for node in nodes))
time.sleep(2)
neighbour.stop()
deleter.stop().start(RILLE)
assert deleter.call("delete", "map.coarse", "site").returncode == 0
deleter.stop()
if CONTROL:
    writer.stop().start(RILLE)
time.sleep(3)

with rille.Client(writer.dir) as client:
    receipt = client.write("map.coarse", "site", os.urandom(5000))
    for tile in range(60):
        client.write("map.coarse", f"tile-{tile}", os.urandom(100_000))
        if tile == 6:
            client.write("map.coarse", "site", os.urandom(5000))
    writer.stop().start(RILLE)
    neighbour.start(RILLE)
    threading.Timer(3, client.write, ("map.coarse", "site", os.urandom(5000))).start()
    threading.Timer(10, deleter.start).start()
    began = time.monotonic()
    is_replicated = client.wait_replicated(receipt, timeout=200)
    waited = time.monotonic() - began

writer.kill()
assert is_replicated
shutil.rmtree(writer.dir / "log")
writer.start()


def reads() -> list[str]:
    return [
        {0: "a value", 3: "no value"}.get(node.call("get", "map.coarse", "site").returncode, "refused")
        for node in nodes
    ]


survives = until(lambda: "a value" in reads(), 90, 1)
verdict(
    survives,
    f"reported as replicated after {waited:.1f} s; after the loss of one disk the three nodes have {reads()}",
)
