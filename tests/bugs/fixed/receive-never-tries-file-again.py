"""`rille receive` "saves each file as it arrives, until Ctrl-C" (files.md).

A program takes files out of the folder. Two rovers each send `scan`, and the second comes before the first has been taken.
The name is free a moment later, but the second is never saved, though its sender was told "delivered".
--control: the first is taken before the second comes.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, made, need, until, verdict

lander, one, two = Team("lander", "one", "two", to=["lander"]).start()
path = folder() / "scan"
lander.spawn("receive", "file", "--into", path.parent, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert one.call("send", "file", made("scan", b"one"), "--wait").returncode == 0
need(path.exists, 30, "the first is saved")
if CONTROL:
    path.unlink()
assert two.call("send", "file", made("scan", b"two"), "--wait").returncode == 0
time.sleep(2)
if not CONTROL:
    path.unlink()
is_saved = until(
    lambda: any(it.is_file() and it.read_bytes() == b"two" for it in path.parent.rglob("[!.]*")), 30
)
verdict(is_saved, f"the second file was saved within 30 s of its name being free: {is_saved}")
