"""A replicated write survives the loss of any one disk, and a newcomer gets everything unpruned, or a gap.

A rover's three warnings, which live 20 minutes, are replicated. Its log is replaced and refilled. A node is then added, and no process
is restarted. No node gives the three any more, nor a gap before the rover's next warning.
--away: the rover keeps its disk and is switched off. --control: no node is added.
"""

# Variants: --away

import sys
import time

from files_lab import CONTROL, Team, folder, need, until, verdict, with_expiry
from operator_lab import events, put

team = Team("rover=member", "lander", "base", "mule", change=lambda text: with_expiry(text, "warning", "20m"))
rover, lander, *_ = team.start()


def given(node) -> list[str]:
    return [event.get("key", "gap") for event in events(node, "warning")]


events(lander, "warning", "--cursor", "app")
for _ in range(3):
    put(rover, "warning", "old", "x", "--replicated")
rover.stop()
if "--away" not in sys.argv:
    rover.wipe()
    rover.start()
    need(lambda: given(rover).count("old") == 3, 20, "the rover was not refilled")
    put(rover, "warning", "new", "x")
time.sleep(6)
if not CONTROL:
    words = ("--add", "laptop", "--role", "observer", "--into", folder(), "--timeout", "20s")
    assert lander.call("team", "change", *words).returncode == 0
time.sleep(3)
holds = until(lambda: given(lander).count("old") == 3, 15)
cursor = [event.get("key", "gap") for event in events(lander, "warning", "--cursor", "app")]
verdict(
    holds,
    f"an unread cursor gets {cursor}; replays give {[given(node) for node in team.nodes if node.is_running()]}",
)
