#!/usr/bin/env python3
"""Own living records outlast a restart of the process (api.md), and in an upgrade each node "keeps what it owes" (CHANGELOG.md).

The type "alert" is time-sensitive `all`, and lives 20 minutes. The team runs 0.5.0, and n1's clock is a minute ahead.
1. n0 gets a new disk, and writes one alert before it meets the team. The team then meets for 10 s, and all is well.
2. n0 is out of range, and saves five more alerts.
3. The team is stopped cleanly, upgraded together, and meets. n0 writes a last alert.

The teammates must get the five alerts, which are seconds old.
--control: the team starts with 0.5.0 again.
"""

import shutil
import signal
import time

from ops_lab import CONTROL, RILLE, meet, program, team, until, verdict

OLD, SKEW = program("RILLE_05"), ("--clock-offset", "1m")
ALERT = '\n[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "20m"\n'
rover, ahead, lander = nodes = team(3, binary=OLD, edit=lambda text: text + ALERT)
meet(rover.start(), ahead.start(OLD, *SKEW), lander.start())
ahead.put("alert", "early", "x", "--replicated")
time.sleep(1)
rover.put("alert", "old-disk", "x", "--replicated")
time.sleep(1)

rover.stop()
shutil.rmtree(rover.dir / "log")
for node in (ahead, lander):
    node.process.send_signal(signal.SIGSTOP)
rover.start().put("alert", "new-disk", "x")
for node in (ahead, lander):
    node.process.send_signal(signal.SIGCONT)
meet(*nodes)
time.sleep(10)

ahead.stop(), lander.stop()
owed = [f"owed-{count}" for count in range(5)]
for key in owed:
    rover.put("alert", key, "x")
then = OLD if CONTROL else RILLE
meet(rover.stop().start(then), ahead.start(then, *SKEW), lander.start(then))
time.sleep(3)
rover.put("alert", "last", "x", "--replicated")


def stream(node) -> list[str]:
    return [
        it.get("key", "(gap)")
        for it in node.lines("sub", "alert", "--no-follow")
        if it["origin"] == rover.name
    ]


until(lambda: set(owed) <= set(stream(lander)), 15)
print("n0 itself gives", stream(rover))
verdict(
    set(owed) <= set(stream(lander)),
    f"n2 gets {len(set(owed) & set(stream(lander)))} of the 5 saved alerts: {stream(lander)}",
)
