"""`delivered` means that every recipient has had the file whole, declined it or been retired.

The lander has part of a file when it loses power, and those bytes are then missing from files/, as after fsck or a backup without
large files. Nobody declines the file. The rover calls it delivered and drops its copy.
--control: the file's state is missing too.
"""

import os
import time

from files_lab import CONTROL, Team, made, until, verdict

rover, lander = Team("rover", "lander").start()
sent = rover.json("send", "file", made("scan", os.urandom(1_000_000)))
time.sleep(3)
lander.kill()
for name in [sent["id"]] + [sent["id"] + ".state"] * CONTROL:
    (lander.dir / "files" / name).unlink()
lander.start()
until(lambda: rover.transfers()[0]["state"] == "delivered", 60)
file = lander.transfers()[0]
verdict(
    file["state"] == "whole",
    f"at the lander it is {file['state']} with {file['bytes']} bytes, and at the rover {rover.transfers()[0]['state']}",
)
