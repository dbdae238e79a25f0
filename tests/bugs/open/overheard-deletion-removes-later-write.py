"""A later write must outlast an earlier deletion, though its writer missed a disk fault.

On its way back, the writer hears its teammates for some seconds before they hear it. --control: both ways come up at once.
"""

import time

from values_lab import CONTROL, Team, need, until, verdict

team = Team(["base", "rover", "drone"], broadcast=True)
base, rover, drone = team.start()
base.client().write("map.coarse", "k", b"first")
need(lambda: rover.value("map.coarse", "k") and drone.value("map.coarse", "k"), 20, "nothing spread")
team.groups([base, drone])
drone.kill()
drone.wipe()
drone.start()
need(lambda: drone.value("map.coarse", "k"), 20, "the drone did not catch up")
time.sleep(3)
team.groups()
base.client().delete("map.coarse", "k")
time.sleep(2)
receipt = rover.client().write("map.coarse", "k", b"later")
team.groups([base, drone])
if not CONTROL:
    team.links |= {(base.index, rover.index)}
time.sleep(4)
team.join()
ends = lambda: [node.value("map.coarse", "k") for node in team.nodes]  # noqa: E731
holds = until(lambda: ends() == [b"later"] * 3, 15)
replicated = rover.client().wait_replicated(receipt, timeout=10)
verdict(bool(holds), f"the nodes end with {ends()}; replicated: {replicated}")
