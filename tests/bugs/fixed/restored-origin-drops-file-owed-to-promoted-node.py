"""`delivered` means that every recipient has had the file whole, has declined it or has been retired.

The rover's log is backed up. The team works through 800 tasks, and a laptop is made a member. The rover sends a file while the laptop is
off, and keeps it for the laptop. Then its log is put back as recovery.md says, beside two teammates; `files/` is untouched.
The rover has the notes on files before the roster, takes the laptop for an observer, and drops the last copy as delivered.
It is a race.
--control: the rover is only restarted.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import rille

from files_lab import CONTROL, RILLE, Team, folder, made, verdict

team = Team("rover", "lander", "mule", "laptop=observer")
rover, lander, mule, laptop = team.start()
time.sleep(2)
rover.stop()
shutil.copytree(rover.dir / "log", backup := folder() / "log")
rover.start()
time.sleep(3)
mule.stop()
with rille.Client(lander.dir) as client, ThreadPoolExecutor(20) as pool:
    list(pool.map(lambda _: client.claim(os.urandom(30).hex(), timeout=30), range(800)))
mule.start()
assert rover.call("team", "change", "--set", "laptop", "--role", "member", "--timeout", "20s").returncode == 0
time.sleep(3)
laptop.stop()
assert rover.call("send", "file", made("scan", os.urandom(100_000))).returncode == 0
for node in (lander, mule):
    assert node.call("receive", "file", "scan", "--into", folder(), "--timeout", "30s").returncode == 0
time.sleep(3)
assert rover.transfers()[0]["state"] == "sending"

rover.stop()
if not CONTROL:
    rover.wipe()
    shutil.copytree(backup, rover.dir / "log")
    subprocess.run([RILLE, "restored", rover.dir], check=True, capture_output=True)
rover.start()
time.sleep(15)
state = rover.transfers()[0]["state"]
laptop.start()
done = laptop.call("receive", "file", "scan", "--into", folder(), "--timeout", "30s")
verdict(
    state == "sending" and done.returncode == 0,
    f"with the laptop off the file is {state}; receive then exits with {done.returncode}: {done.stderr.decode().strip()}",
)
