"""A relay carries files, and `lost` means that a file cannot arrive (roles.md, files.md).

A relay has all of a rover's carried file, and is on its way. The rover gets a new disk, and meets the lander first.
Then the relay comes, and the lander throws its chunks away. --control: the relay comes first.
--late-split: the lander has heard of chunks before the team splits.
"""
# Variants: --late-split

import os
import shutil
import sys
import time

from files_lab import CONTROL, Team, made, need, until, verdict
from lab import log_bytes

team = Team("rover", "mule=relay", "lander", "base", to=["lander"])
rover, mule, lander, base = team.start()
time.sleep(4)
states = lambda: [(it["state"], it["bytes"]) for it in lander.transfers()]
is_in = lambda state: any(it[0] == state for it in states())
assert rover.call("send", "file", made("scan", os.urandom(1_000_000)), "--carry").returncode == 0
need(states, 20, "the lander hears of the file")
time.sleep(1 if "--late-split" in sys.argv else 0)
team.groups([rover, mule], [lander, base])
need(lambda: any(it["state"] == "receiving" for it in lander.transfers()), 1, "it lacks some")
time.sleep(18)
assert log_bytes(mule.dir) > 1_000_000
team.groups([mule, lander, base] if CONTROL else [rover, lander, base])
rover.kill(), rover.wipe(), shutil.rmtree(rover.dir / "files"), rover.start()
time.sleep(20)
before = states()
team.groups(team.nodes)
verdict(until(lambda: is_in("whole"), 65, 0.5), f"before all met: {before}; after: {states()}")
