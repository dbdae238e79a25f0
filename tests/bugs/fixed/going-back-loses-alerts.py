#!/usr/bin/env python3
"""`all` records reach every application (P3), and while a team has two releases each half "keeps what it owes the other" (deployment.md).

The type "alert" is time-sensitive `all`, and lives 20 minutes. The team runs 0.5.0.
1. n0's log is backed up. n0 and n1 are upgraded, and n0 writes one alert, which n1 gets.
2. n0 goes back in the only way that there is: its backup is put back, and it runs 0.5.0. It meets n2.
3. Six seconds later n0 saves three alerts.
4. n0 and n2 are upgraded, the team meets, and n0 writes a last alert.

n1's subscribers must get the three alerts, as those of n0 and n2 do.
--control: n0 gets its backup back, but stays on 0.6.0.
"""

import shutil
import time

from ops_lab import CONTROL, FOLDER, RILLE, meet, program, run, team, until, verdict

OLD, BACKUP = program("RILLE_05"), FOLDER / "logs/backup"
ALERT = '\n[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "20m"\n'
rover, first, last = nodes = team(3, binary=OLD, edit=lambda text: text + ALERT)
meet(*(node.start() for node in nodes))
time.sleep(6)
run("cp", "-a", rover.stop().dir / "log", BACKUP)
meet(rover.start(RILLE), first.stop().start(RILLE))
rover.put("alert", "upgraded", "x", "--replicated")

shutil.rmtree(rover.stop().dir / "log")
run("cp", "-a", BACKUP, rover.dir / "log")
meet(rover.start(RILLE), first) if CONTROL else meet(rover.start(OLD), last)
time.sleep(6)
owed = {f"owed-{count}" for count in range(3)}
for key in sorted(owed):
    rover.put("alert", key, "x")

meet(rover.stop().start(RILLE), first, last.stop().start(RILLE))
time.sleep(4)
rover.put("alert", "last", "x", "--replicated")


def stream(node) -> list[str]:
    return [it.get("key", "(gap)") for it in node.lines("sub", "alert", "--no-follow")]


until(lambda: owed <= set(stream(first)), 15)
print("n0 gives", stream(rover), "and n2", stream(last))
verdict(
    owed <= set(stream(first)),
    f"n1 gives {len(owed & set(stream(first)))} of the 3 saved alerts: {stream(first)}",
)
