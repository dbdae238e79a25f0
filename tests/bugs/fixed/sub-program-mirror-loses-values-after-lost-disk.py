"""A program of `rille sub` may drop all under a deleted prefix, since it runs once more for each value that is left (reference/commands.md).

The lander deletes a prefix, which an earlier run of the rover's mirror takes. It then writes five tiles there. The rover's node loses its log, and
is refilled while `sub` stays open. Expected: the mirror ends with the five tiles. --control: the node only restarts.
"""

import os
import subprocess
import time

import lab
import operator_lab as operator

MIRROR = """cd "$0"; echo $RILLE_EVENT:$RILLE_KEY >> ../events; case $RILLE_EVENT in
    record) cat > "$RILLE_KEY" ;;
    deletion) rm -f "$RILLE_KEY" ;;
    prefix-deletion) rm -f "$RILLE_KEY"* ;;
esac"""
TILES = [f"sector-1-{number}" for number in range(5)]

lander, rover = (node.start() for node in lab.team(2))
(mirror := lab.FOLDER / "mirror").mkdir()
words = ["sub", "map.coarse", "--cursor", "mirror", "-n", rover.dir, "--", "sh", "-c", MIRROR, mirror]


def mirrored() -> list[str]:
    return sorted(file.name for file in mirror.iterdir())


lander.call("delete", "map.coarse", "--prefix", "sector-1-", "--replicated")
subprocess.run([lab.RILLE, "sub", "--count", "1", *words[1:]], check=True, timeout=20)
lab.started.append(sub := subprocess.Popen([lab.RILLE, *words]))
for key in TILES:
    operator.put(lander, "map.coarse", key, os.urandom(20_000).hex(), "--replicated")
lab.need(lambda: mirrored() == TILES, 20, "the mirror does not work")
time.sleep(2)

rover.stop()
lab.CONTROL or rover.wipe()
rover.start()
lab.need(lambda: len(rover.call("scan", "map.coarse", "--json").stdout.splitlines()) == 5, 40, "no refill")
time.sleep(3)
is_whole = lab.until(lambda: mirrored() == TILES, 15)
sub.poll() is None or lab.give_up("`sub` has ended")
later = (lab.FOLDER / "events").read_text().split()[6:]
lab.verdict(
    is_whole,
    f"the node has five tiles and the mirror {mirrored()}; since the restart the program got {later}",
)
