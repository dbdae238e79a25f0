"""After one lost disk, a lone voter doubts its settings anew at every start, although it has met its whole team since.

So whenever it wakes out of reach it prunes nothing, and once it is full of history that its teammate has, it refuses bulk writes.
The rover is the only voter, and the lander a member. The rover gets a new disk, and spends half a minute with the lander.
It sleeps, and wakes alone. With --control the lander is a voter too. With --resume the operator has run `rille resume --claims`.
"""

import os
import shutil
import subprocess
import sys
import time

import rille

from lab import CONTROL, MIB, RILLE, verdict
from record_lab import kind
from revision_lab import blank_disk
from storage_lab import team, write_within

rover, lander = team(2, 128 * MIB, 10**9, kind("scan", "all", "mission-critical"))
text = (rover.dir / "team.toml").read_text()
text = text.replace('name = "n1"\n', f'name = "n1"\nrole = "{"voter" if CONTROL else "member"}"\n')
(rover.dir.parent / "team.toml").write_text(text)
shutil.rmtree(rover.dir), shutil.rmtree(lander.dir)
subprocess.run([RILLE, "init", rover.dir.parent], check=True, capture_output=True)
rover.start(), lander.start()
client = rille.Client(rover.dir)
client.wait_replicated(client.write("scan", "", b"first"), timeout=90)
rover.kill()
blank_disk(rover)
rover.start()
time.sleep(15)
if "--resume" in sys.argv:
    print(rover.call("resume", "--claims"))
for _ in range(130):
    client.wait_replicated(write_within(client, "scan", "", os.urandom(MIB), 10), timeout=90)
time.sleep(5)
lander.stop()
rover.stop(), rover.start()
time.sleep(11)
doubts, taken = getattr(client.status(), "may_lack_revision", False), 0
while not isinstance(outcome := write_within(client, "scan", "", os.urandom(MIB), 5), rille.DiskFull):
    taken += 1
verdict(not doubts, f"it doubts its settings: {doubts}; it takes {taken} MiB, and then says: {outcome}")
