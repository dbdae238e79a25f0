"""`rille receive` saves each file as it arrives, and one that cannot be saved holds up no other. `--no-follow` ends.

The lander has two scans whole, which their origin keeps for an absent teammate. The origin leaves, and a byte of the first is damaged while the lander is off.
`receive --no-follow` then hangs, and does not save the sound one. --control: no damage.
"""

import os
import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("rover", "lander", "away")
rover, lander, away = team.start()
time.sleep(4)
team.groups([rover, lander])
first, second = (rover.json("send", "file", made(name, b"x" * 5000)) for name in ("scan-1", "scan-2"))
need(lambda: [it["state"] for it in lander.transfers()] == ["whole"] * 2, 30, "the scans did not arrive")
team.groups()
lander.stop()
if not CONTROL:
    with open(lander.dir / "files" / first["id"], "r+b") as file:
        file.write(b"y")
lander.start()
done = lander.call("receive", "file", "--no-follow", "--into", into := folder(), "--timeout", "30s")
verdict(
    "scan-2" in os.listdir(into),
    f"receive exits with {done.returncode}, saves {os.listdir(into)} and says {done.stderr}",
)
