"""A revision that gives another value ends `keep = "always"` (storage.md), also on a robot that takes it up after the upgrade.

Under 0.8.0 a revision changes a type's "always" to "while-room", while one rover sleeps. All are upgraded, and the rover takes the revision up.
Expected: the team takes 15 MB on budgets of 8 MiB. --control: the team has had the new release from the start.
"""

import os
import time

import lab
import ops_lab
from revision_lab import apply, await_revision, table

TYPE = '\n[[type]]\nname = "science"\npolicy = "all"\nurgency = "key"\nkeep = "always"\n'

first = lab.RILLE if lab.CONTROL else os.environ["RILLE_08"]
nodes = ops_lab.team(
    3, "--rate-bps", 20_000_000, binary=first, edit=lambda it: f'disk_budget = "8 MiB"\n{it}{TYPE}'
)
lander, other, rover = (node.start() for node in nodes)
ops_lab.meet(*nodes)
time.sleep(1)
rover.stop()
apply(lander, lambda file: table(file, "science").update(keep="while-room"), lander, other)
lander.stop(), other.stop()
for node in nodes:
    node.start(lab.RILLE)
await_revision(1, *nodes)

for count in range(150):
    if not lab.until(
        lambda: lander.call("put", "science", "k", data=os.urandom(100_000)).returncode == 0, 15
    ):
        lab.verdict(False, f"the lander refuses record {count}; the rover says {rover.problems()}")
    time.sleep(0.05)
lab.verdict(True, "the team took all 150 records")
