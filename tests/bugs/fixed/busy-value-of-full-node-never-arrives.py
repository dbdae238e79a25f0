"""Model-written. A node whose room is short never finishes any version of a key that it rewrites faster than the link carries it.

n0 has filled its budget with findings that it owes to the absent n2. It rewrites one mission-critical value of 7 kB five times a second,
beside n1 on 50 kbit/s. Expected: n1 gets a version every second or two, as with `--control`, where n0 has room.
"""

import os
import time

import rille

import lab
from keep_lab import CONTROL, MIB, Team, now, verdict

RATE, SIZE, GAP = (float(os.environ.get(k, v)) for k, v in dict(RATE=50_000, SIZE=7000, GAP=0.2).items())
types = {
    "image": dict(policy="all", urgency="key", to=["n2"]),
    "costmap": dict(policy="latest", urgency="mission-critical"),
}
team = Team(3, types, {"n0": dict(disk_budget=(64 if CONTROL else 4) * MIB)}, rate=int(RATE), budget=64 * MIB)
team.start("n0", "n1")
writer, reader = team.client("n0"), team.client("n1")
lab.need(lambda: writer.wait_received(writer.write("costmap", "a", b""), "n1", timeout=90), 1, "no contact")
for number in range(60):
    try:
        writer.write("image", str(number), os.urandom(50_000))
    except rille.DiskFull:
        break
seen, written, end = set(), 0, now() + 30
while now() < end:
    try:
        writer.write("costmap", "local", os.urandom(int(SIZE)))
        written += 1
    except rille.DiskFull:
        pass
    time.sleep(GAP)
    if record := reader.get("costmap", "local").record:
        seen.add(record.version)
verdict(len(seen) >= 5, f"after {number} images, n0 wrote {written} versions in 30 s, and n1 got {len(seen)}")
