"""An emptied member gets nothing of a stream if an observer between it and the holder has a gap there.

The line is base - rover - laptop - member. The control has a relay in the laptop's place.
"""

import time

from lab import need
from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "voter:4 MiB", "relay" if CONTROL else "observer", "member")
base, rover, laptop, member = team.nodes
for node in (base, rover, member):
    node.start()
seen = rover.follow("tile")
for number in range(60):
    base.put("tile", f"old{number}", 100_000)
need(lambda: "old59" in seen, 40, "the rover gets the tiles")
need(lambda: None in rover.replay("tile"), 10, "the rover prunes")
member.kill()
member.wipe()
team.line(base, rover, laptop, member)
laptop.start()
time.sleep(15)
got = member.start().follow("tile")
base.put("tile", "new")
until(lambda: "new" in got, 60)
verdict(
    "new" in got, f"the member got {len(got)} events, {got.count(None)} of them gaps; {member.problems()}"
)
