"""`chown -R` after a crash loses nothing, also of a `latest` type that lives for 10 s.

n0 saves a value while n1 is stopped, and is killed. Expected: n1 gets it after the restart. `--control`: no `chown -R`.
"""

import os
import time

from ops_lab import CONTROL, meet, run, team, until, verdict

STATE = '\n[[type]]\nname = "state"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "10s"\n'
rover, lander = team(2, edit=lambda text: text + STATE)
meet(rover.start(), lander.start())
lander.stop()
rover.put("state", "drill", "x")
rover.kill()
time.sleep(0.1)
if not CONTROL:
    run("chown", "-R", f"{os.getuid()}:{os.getgid()}", rover.dir)
rover.start(), lander.start()
got = until(lambda: lander.lines("sub", "state", "--no-follow"), 10)
verdict(bool(got), f"n1 gets {got}")
