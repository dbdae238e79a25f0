#!/usr/bin/env python3
"""A node removes acknowledged `all` records only when its budget runs short or its disk is nearly full (promises.md).

The rover has written 6 MB of tiles under keys such as 1799493391334000.1, a time in microseconds,
which the lander has and its application has yet to read. The operator adds `files = true` to
that type, to send large tiles as files, and restarts the nodes. Nothing warns, and the nodes prune the tiles on nearly empty disks.
--control: the edit sets `priority` instead.
"""

import json
import os
import time

from files_lab import CONTROL, Team, need, verdict

team = Team("rover", "lander", rate_bps=20_000_000)
rover, lander = team.start()


def tiles(node):
    return sum(
        "key" in json.loads(line)
        for line in node.call("sub", "map.fine", "--no-follow", "--json").stdout.splitlines()
    )


for number in range(60):
    assert rover.call("put", "map.fine", f"{1_799_493_391_334_000 + number}.1", data=os.urandom(100_000)).returncode == 0
need(lambda: tiles(lander) == 60, 60, "the tiles did not arrive")
time.sleep(3)
team.edit(
    lambda text: text.replace(
        'name = "map.fine"', 'name = "map.fine"\n' + ("priority = 1" if CONTROL else "files = true")
    )
)
for node in team.nodes:
    node.stop()
    node.start()
time.sleep(20)
left = tiles(rover), tiles(lander)
verdict(left == (60, 60), f"of 60 tiles the rover has {left[0]}, the lander {left[1]}")
