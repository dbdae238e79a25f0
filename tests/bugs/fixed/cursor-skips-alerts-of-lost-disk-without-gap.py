"""What is expired or lost in an `all` stream is a gap, told before the next record.

The lander has a named cursor that has yet to read a rover's three replicated warnings. The rover's log is replaced, and it writes a fourth.
Both nodes are then restarted together. The cursor gets the fourth, with neither the three nor a gap.
--expired: the three expire instead, and nothing else restarts. --control: the rover keeps its log.
"""

# Variants: --expired

import sys
import time

from files_lab import CONTROL, Team, until, verdict, with_expiry
from operator_lab import events, put, stop

EXPIRED = "--expired" in sys.argv
expiry = "4s" if EXPIRED else "20m"
team = Team("rover", "lander", change=lambda text: with_expiry(text, "warning", expiry))
rover, lander = team.start()
events(lander, "warning", "--cursor", "app")
for _ in range(3):
    put(rover, "warning", "old", "x", "--replicated")
rover.stop()
if not CONTROL:
    rover.wipe()
rover.start()
time.sleep(5)
put(rover, "warning", "new", "x", "--replicated")
if not EXPIRED:
    stop(rover, lander)
    team.start()
until(lambda: any(event.get("key") == "new" for event in events(lander, "warning")), 20)
got = [event.get("key", "gap") for event in events(lander, "warning", "--cursor", "app")]
verdict(got.count("old") == 3 or got[:1] == ["gap"], f"the cursor gets {got}")
