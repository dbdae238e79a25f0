"""No fault. A rover's budget is full of what it owes an absent teammate, and one of its files then reaches its recipient.

`rille check` and `rille backup` must exit with 0. They exit with 3, and tell the operator to send the delivered file again.
With --control, the budget is not full. This script is model-written.
"""

import contextlib
import os
import subprocess
import time

import rille

from lab import CONTROL, FOLDER, RILLE, need, until, verdict
from record_lab import kind, team

types = [
    kind("file", "all", "key", files=True, to=["n1"]),
    kind("finding", "all", "mission-critical", to=["n2"]),
]
radio, (rover, lander, absent) = team(3, types, top='disk_budget = "4 MiB"', rate=8_000_000)
radio.groups([rover, lander, absent])
for node in (rover, lander, absent):
    node.start()
need(
    lambda: all(node.status().get("voting") for node in (rover, lander, absent)),
    90,
    "the nodes do not all vote",
)
radio.groups()
client, scan = rille.Client(rover.dir), FOLDER / "scan.laz"
scan.write_bytes(os.urandom(30_000))
client.send_file("file", scan, carry=True)
time.sleep(2)
for size in () if CONTROL else (50_000, 2_000, 50):
    with contextlib.suppress(rille.DiskFull):
        while True:
            client.write("finding", "", os.urandom(size))

radio.groups([rover, lander])
(FOLDER / "inbox").mkdir()
rille.Client(lander.dir).receive_file("file", scan.name, into=FOLDER / "inbox", timeout=60)
check = lambda: subprocess.run([RILLE, "check", rover.dir], capture_output=True, text=True)
until(lambda: check().returncode, 25, 1)
time.sleep(10)
checked, backup = check(), rover.call("backup", FOLDER / "backup")
verdict(
    checked.returncode == backup.returncode == 0,
    f"check: {checked.returncode}, backup: {backup.returncode}. {checked.stdout.splitlines()[-1]}",
)
