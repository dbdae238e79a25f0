"""In an export each stream keeps its order (operating/export.md).

A rover writes tiles, loses its disk, catches up from the base, and writes more. Then the lander returns.
Its subscribers get the tiles in order, and its export has the later ones first. --control: the rover only restarts.
"""

import json
import os
import subprocess
import time

from files_lab import CONTROL, RILLE, Team, need, verdict

team = Team("rover", "base", "lander")
rover, base, lander = team.start()
keys = lambda text: [int(it["key"]) for it in map(json.loads, text.splitlines()) if "key" in it]
replay = lambda node: keys(node.call("sub", "map.fine", "--no-follow", "--json").stdout)


def write(numbers):
    for number in numbers:
        assert rover.call("put", "map.fine", number, "--replicated", data=os.urandom(30_000)).returncode == 0


time.sleep(5)
team.groups([rover, base])
write(range(20))
rover.stop()
if not CONTROL:
    rover.wipe()
rover.start()
need(lambda: len(replay(rover)) == 20 and not rover.json("status")["catching_up"], 60, "no refill")
write(range(20, 26))
team.groups(team.nodes)
need(lambda: len(replay(lander)) == 26, 90, "the lander did not get the tiles")
replayed = replay(lander)
lander.stop()
exported = keys(subprocess.check_output([RILLE, "export", lander.dir, "--type", "map.fine"]))
verdict(exported == list(range(26)), f"replay {replayed}, export {exported}")
