"""Of two writes that had not seen each other the later wins, unless its writer has yet to hear of a disk fault.

A member's disk is replaced, and the whole team meets for ten seconds. Later, while a rover is out of range, that member is made a relay
and then a member again. The lander writes a key, and the rover writes it five seconds later. The lander's value wins everywhere.
--control: the member is an observer instead of a relay.
"""

import time

from files_lab import CONTROL, Team, until, verdict
from operator_lab import get, put

team = Team("lander", "base", "rover=member", "mule=member")
lander, base, rover, mule = team.start()
mule.stop()
mule.wipe()
mule.start()
time.sleep(10)
team.groups([lander, base, mule])
for role in ("observer" if CONTROL else "relay", "member"):
    assert lander.call("team", "change", "--set", "mule", "--role", role, "--timeout", "20s").returncode == 0
    time.sleep(3)
put(lander, "map.coarse", "k", "earlier")
time.sleep(5)
put(rover, "map.coarse", "k", "later")
team.groups(team.nodes)
until(lambda: get(lander, "map.coarse", "k") == "later", 10)
time.sleep(2)
got = [get(node, "map.coarse", "k") for node in team.nodes]
verdict(
    set(got) == {"later"},
    f"the nodes read {got}; the mule has started {mule.log().count('new epoch')} epochs",
)
