"""A left-out type's records come back with it, and own living records outlast a power cut if a teammate's clock spans it.

A rover saves five warnings that live 20 minutes, out of range. It wakes from a power cut with a team file that lacks the type,
which is put right at once. Its teammate has been running all along, and is owed the five.
--control: the rover wakes with the right file. --same-boot: there is no power cut.
"""

import sys
import time

from files_lab import CONTROL, Team, own_mounts, until, verdict, with_expiry
from operator_lab import events, put

own_mounts()
team = Team("rover", "lander", change=lambda text: with_expiry(text, "warning", "20m"))
rover, lander = team.start()
put(rover, "warning", "first", "x", "--replicated")
time.sleep(6)
team.groups()
for number in range(5):
    put(rover, "warning", f"owed-{number}", "x")
rover.kill()
right = (file := rover.dir / "team.toml").read_text()
if not CONTROL:
    file.write_text(right.replace('name = "warning"', 'name = "warnings"'))
rover.start(new_boot="--same-boot" not in sys.argv)
time.sleep(1)
rover.stop()
file.write_text(right)
rover.start()
team.groups(team.nodes)


def count(node) -> int:
    return sum(event.get("key", "").startswith("owed") for event in events(node, "warning"))


until(lambda: count(lander) == 5, 20)
verdict(
    count(lander) == 5, f"of 5 saved warnings the lander has {count(lander)}, and the rover {count(rover)}"
)
