"""An observer gets the files that are on their way (guide/files.md).

Three nodes hear each other, and lose 30% of their frames. So some files' chunks pass their manifests. The origin waits only for the lander.
"""

import os
import time
from collections import Counter
from itertools import combinations

import rille

from files_lab import Team, made, need, until, verdict

COUNT = 90
team = Team("rover", "lander", "laptop=observer", rate_bps=2_000_000)
rover, lander, laptop = team.start()
team.radio.set(combinations(range(3), 2), percent=70)
states = lambda node: Counter(file["state"] for file in node.transfers())
client = rille.Client(rover.dir)
for number in range(COUNT):
    client.send_file("file", made(str(number), os.urandom([100, 3000, 100_000][number % 3])))
    time.sleep(0.1)
need(lambda: states(rover) == {"delivered": COUNT}, 150, "the files were not delivered")
verdict(until(lambda: states(laptop) == {"whole": COUNT}, 40, 1), f"the observer has {states(laptop)}")
