"""A deleted prefix removed a slow clock's later write, if a carrier that is as slow restarts on its way.

The team meets with right clocks. Two rovers sleep for 12 s, and their clocks stand still. The lander deletes a prefix, and the rover then writes
under it. The scout takes the deletion from the lander, restarts its process, and brings it to the rover.
Expected: the value stays, at least as a conflict.
--control: the scout does not restart.
"""

import time

import lab
from values_lab import Team, need, until

KIND, SLEEP = "map.coarse", 12
team = Team(["lander", "rover", "scout"])
lander, rover, scout = team.nodes
team.start()
time.sleep(2)
team.groups()
rover.stop(), scout.stop()
time.sleep(SLEEP)
rover.clock = scout.clock = -SLEEP
rover.start(), scout.start()
lander.client().delete_prefix(KIND, "sector-1/")
lander.client().write(KIND, "end", b"x")
time.sleep(1)
receipt = rover.client().write(KIND, "sector-1/tile", b"later")
team.groups([lander, scout])
need(lambda: scout.value(KIND, "end"), 30, "the scout did not get the deletion")
time.sleep(6)
team.groups()
if not lab.CONTROL:
    scout.stop(), scout.start()
team.groups([rover, scout])
need(lambda: rover.value(KIND, "end"), 30, "the rover did not get the deletion")
time.sleep(2)
team.join()


def is_kept() -> bool:
    value = lander.client().get(KIND, "sector-1/tile")
    return bool(value.record or value.conflicts)


is_replicated = rover.client().wait_replicated(receipt, timeout=30)
lab.verdict(until(is_kept, 10), f"replicated: {is_replicated}; kept as a value or a conflict: {is_kept()}")
