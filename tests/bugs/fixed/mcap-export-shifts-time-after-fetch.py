"""A lander fetches one tile ahead of a backlog, and gets the rest after an outage. Its log is then compacted. No clock is set.

In an MCAP export, a tile that is written afterwards must be logged at the time at which it was saved.
With --control, no tile is fetched. Needs the package mcap.
"""

import json
import random
import subprocess
import time

import rille
from mcap.reader import make_reader

from lab import CONTROL, FOLDER, RILLE, need, verdict
from record_lab import kind, team

OUTAGE = 5
types = [kind("map", "latest", "key"), kind("plan", "latest", "key")]
radio, (lander, rover) = team(2, types, rate=1_000_000, top='disk_budget = "16 MiB"')
lander.start(), rover.start()
base, scout = rille.Client(lander.dir), rille.Client(rover.dir)


def plan(size: int) -> list:
    return [base.write("plan", str(number), random.randbytes(size)) for number in range(12)]


tiles = [scout.write("map", "survey", random.randbytes(800_000)), scout.write("map", "ahead", b"tile")]
radio.groups([lander, rover])
if not CONTROL:
    base.fetch("map", "ahead", timeout=20)
radio.groups()
plan(100_000)
time.sleep(OUTAGE)
radio.groups([lander, rover])
assert all(scout.wait_replicated(tile, timeout=30) for tile in tiles)
assert all(base.wait_replicated(receipt, timeout=30) for receipt in plan(10))
need(lambda: not list((lander.dir / "log").glob("0000000000-*")), 20, "the log was not compacted")
assert scout.wait_replicated(scout.write("map", "new", b"tile"), timeout=30)

path = FOLDER / "files/shift.mcap"
subprocess.run([RILLE, "export", lander.dir, "-o", path], check=True)
with open(path, "rb") as file:
    messages = [message for *_, message in make_reader(file).iter_messages(topics=["/n1/map"])]
(last,) = [message for message in messages if json.loads(message.data)["key"] == "new"]
ahead = (last.log_time - last.publish_time) / 1e9
verdict(ahead < 1, f"the last tile's log time is {ahead:.1f} s after the time at which it was saved")
