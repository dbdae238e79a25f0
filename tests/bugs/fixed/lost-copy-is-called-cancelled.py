"""A file whose origin's copy is gone is `lost`, and its name then gives no older file.

A rover has sent `plan`, and then a new `plan` out of range. After a power cut the new one's bytes are missing from files/, as fsck can
leave it. `rille check` says that the directory is intact, the node cancels the file, and the lander is given the old plan.
--control: the bytes are cut short instead.
"""

import os
import time

from files_lab import CONTROL, RILLE, Team, folder, made, verdict
from ops_lab import attempt

team = Team("rover", "lander")
rover, lander = team.start()
assert rover.call("send", "file", made("plan", b"old"), "--wait", "--timeout", "20s").returncode == 0
team.groups()
copy = rover.dir / "files" / rover.json("send", "file", made("plan", os.urandom(1_000_000)))["id"]
time.sleep(1)
rover.kill()
os.truncate(copy, 0) if CONTROL else copy.unlink()
checked = attempt(RILLE, "check", rover.dir).returncode
team.groups([rover.start(), lander])
time.sleep(10)
states = [it["state"] for it in rover.transfers()]
taken = lander.json("receive", "file", "plan", "--into", folder(), "--timeout", "5s")
verdict(
    "lost" in states,
    f"check: {checked}; the rover lists {states}; the lander takes {taken.get('size')} bytes",
)
