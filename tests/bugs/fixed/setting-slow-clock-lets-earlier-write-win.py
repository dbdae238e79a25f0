"""A rover's clock is a year slow. While its node is off, somebody sets it, to a minute slow. It writes a key alone, and the base does later.

The base's write is later in truth, and by every clock that the team has ever had. It must win.
--control: the clock is not set.  --1970: it was in 1970 and is set exactly right, and the base's is 30 s fast.
"""

# Variants: --1970

import sys
import time

from values_lab import CONTROL, TYPES, Team, need, verdict

team = Team(
    ["base", "rover"],
    TYPES + '[[type]]\nname = "goal"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "600s"\n',
)
base, rover = team.nodes
base.clock, rover.clock, corrected = (
    (30, 86400 - int(time.time()), 0) if "--1970" in sys.argv else (0, -365 * 86400, -60)
)
team.start()
base.client().write("goal", "other", b"hello")
need(lambda: rover.value("goal", "other"), 20, "the rover got nothing")
rover.stop()
team.groups()
if not CONTROL:
    rover.clock = corrected
first = rover.start().client().write("goal", "site", b"earlier")
time.sleep(10)
second = base.client().write("goal", "site", b"later")
team.join()
need(
    lambda: all(len(n.client().get_each_origin("goal", "site")[0]) == 2 for n in team.nodes),
    30,
    "they did not meet",
)
values = [n.value("goal", "site") for n in team.nodes]
days = (first.version - second.version) / 1024 / 86400e3
verdict(
    values == [b"later"] * 2,
    f"both read {values}; the earlier write's version is {days:.4f} days above the later one's",
)
