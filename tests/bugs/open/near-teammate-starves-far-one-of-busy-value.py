"""Model-written. A teammate on a lossy link gets next to no version of a busy value while another teammate is near the writer.

n0 rewrites one value of 7 kB five times a second, which takes under a third of the air. n1 hears 60% of the frames, and n2 all.
Expected: n1 gets about a version a second, as with `--control`, where n2 is out of range.
"""

import os
import time

import lab
from store_lab import CONTROL, Team, now, verdict

team = Team(3, {"costmap": dict(policy="latest", urgency="mission-critical")}, roles={"n2": "observer"})
team.start(*team.names)
writer, reader = team.client("n0"), team.client("n1")
lab.need(lambda: writer.wait_received(writer.write("costmap", "a", b""), "n1", timeout=90), 1, "no contact")
chances = {"n1": 0.6, "n2": 0 if CONTROL else 1}
team.links({pair: chance for name, chance in chances.items() for pair in [("n0", name), (name, "n0")]})
time.sleep(3)
seen, written, end = set(), 0, now() + 20
while now() < end:
    writer.write("costmap", "local", os.urandom(7000))
    written += 1
    time.sleep(0.2)
    if record := reader.get("costmap", "local").record:
        seen.add(record.version)
verdict(len(seen) >= 8, f"n0 wrote {written} versions in 20 s, and n1 got {len(seen)}")
