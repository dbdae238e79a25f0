"""A whole file can be taken from a node whose disk is full: that is what frees it (guide/files.md). A restart costs only time.

The lander has a scan whole, which the rover keeps for an absent teammate. Other files fill the lander's disk, it restarts, and the rover sends a
second file. `rille receive` of the whole scan then hangs. --control: no restart.
"""

import os
import subprocess
import time

import lab
from files_lab import CONTROL, Team, folder, made, need, own_mounts, verdict

own_mounts()
team = Team("rover", "lander", "away", rate_bps=10_000_000)
# The log has another disk, so that the second file's note is sure to arrive.
(files := team.nodes[1].dir / "files").mkdir(exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", files], check=True)
lab.mounts.append(files)
rover, lander, away = team.start()
time.sleep(4)
team.groups([rover, lander])
assert rover.call("send", "file", made("scan-1", scan := os.urandom(3 << 20))).returncode == 0
need(lambda: [it["state"] for it in lander.transfers()] == ["whole"], 60, "the scan did not arrive")
time.sleep(2)
if not CONTROL:
    lander.stop()
    lander.start()
    time.sleep(3)
subprocess.run(["dd", "if=/dev/zero", f"of={files}/others", "bs=64k"], capture_output=True)
assert rover.call("send", "file", made("scan-2", os.urandom(1000))).returncode == 0
need(
    lambda: [it["state"] for it in lander.transfers()] == ["whole", "no-room"],
    30,
    "the second does not wait",
)
time.sleep(3)
done = lander.call("receive", "file", "scan-1", "--into", into := folder(), "--timeout", "30s")
verdict(
    done.returncode == 0 and (into / "scan-1").read_bytes() == scan,
    f"receive exits with {done.returncode} {done.stderr.decode().strip()}; {[it['state'] for it in lander.transfers()]}; {lander.problems()}",
)
