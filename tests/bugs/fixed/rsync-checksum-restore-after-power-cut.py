"""A node notices a log that `rsync` has put back (D1), and its reads do not go back (B4).

A backup of a's log is taken in its last boot, and put back with `rsync -rc --inplace` after it was killed. Expected: a, alone,
is catching up, or has the replicated value. `--control` leaves out `-c`.
--stale-stamp: power fails within a second of the write, so the log's stamp still has the time that it had in the backup. That
shows without `-c` too, so its control is the plain script.
"""
# Open variants: --stale-stamp

import subprocess
import sys
import time

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
client = a.client()
for value in b"old", b"new":
    client.wait_replicated(client.write("map.coarse", "k", value), timeout=10) or lab.give_up(
        "not replicated"
    )
    time.sleep(1.5)
    value == b"old" and subprocess.run(["cp", "-a", a.dir / "log", team.home / "backup"], check=True)
a.kill(), b.stop()
if "--stale-stamp" in sys.argv:
    (stamp,) = (a.dir / "log").glob("stamp-*")
    subprocess.run(["touch", "-r", team.home / "backup" / stamp.name, stamp], check=True)
subprocess.run(
    ["rsync", "-r" if lab.CONTROL else "-rc", "--inplace", f"{team.home}/backup/", f"{a.dir}/log/"],
    check=True,
)
a.start()
try:
    value = a.value("map.coarse", "k")
except rille.CatchingUp:
    value = "CatchingUp"
lab.verdict(value != b"old", f'"new" was replicated, and after the restore a reads {value}')
