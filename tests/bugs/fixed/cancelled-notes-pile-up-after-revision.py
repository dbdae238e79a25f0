#!/usr/bin/env python3
"""A node lists each origin's last 1,000 ended files, "and a cancelled one until each node that may have it has heard of that" (files.md).

`to` names only the lander, and always has. The mule is off. The team has had one revision, of another type's priority. The rover then sends
and cancels 2,000 files, which the mule cannot have. Expected: 1,000 notes stay. --control: no revision. Model-written.
"""

import rille

from files_lab import CONTROL, Team, made, need, until, verdict
from revision_lab import apply, table

team = Team("rover", "lander", "mule", rate_bps=20_000_000, to=["lander"])
rover, lander, mule = team.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")
if not CONTROL:
    apply(lander, lambda file: table(file, "finding").update(priority=3), rover, mule)
mule.stop()
client, picture = rille.Client(rover.dir), made("picture", b"x")
for number in range(2000):
    file = client.send_file("file", picture, name=f"picture-{number}")
    client.remove_file("file", file.name, id=file.id)


def notes() -> int:
    return len({note.key for note in client.scan("rille.files")})


verdict(bool(until(lambda: notes() <= 1002, 120, 1)), f"the rover keeps {notes()} notes")
