"""The base's clock has been a day ahead. The rover is stopped for 20 s, and writes a key alone, 3 s after the base. It must win.

--pause: it is frozen instead. --control: the clock has always been right.
"""

# Variants: --pause

import signal
import sys
import time

from values_lab import CONTROL, TYPES, Team, need, verdict

team = Team(
    ["base", "rover"],
    TYPES + '[[type]]\nname = "goal"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "600s"\n',
)
team.nodes[0].clock = 0 if CONTROL else 86400
base, rover = team.start()
base.client().write("goal", "other", b"hello")
need(lambda: rover.value("goal", "other"), 20, "the rover got nothing")
base.stop()
base.clock = 0
base.start()
# By then the lead of a quick restart has become its clock, which the rover follows.
time.sleep(8)
base.client().write("goal", "other", b"again")
need(lambda: rover.value("goal", "other") == b"again", 20, "the rover got no second value")
team.groups()
rover.process.send_signal(signal.SIGSTOP) if "--pause" in sys.argv else rover.kill()
time.sleep(17)
base.client().write("goal", "site", b"earlier")
time.sleep(3)
rover.process.send_signal(signal.SIGCONT) if "--pause" in sys.argv else rover.start()
rover.client().write("goal", "site", b"later")
team.join()
need(
    lambda: all(len(node.client().get_each_origin("goal", "site")[0]) == 2 for node in team.nodes),
    30,
    "they did not meet",
)
values = [node.value("goal", "site") for node in team.nodes]
verdict(values == [b"later"] * 2, f"the nodes read {values}")
