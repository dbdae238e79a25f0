"""`rille backup X` takes a finished backup that is called `X.partial` for a draft, and removes it.

A real draft, which a killed backup has left, must still be replaced. With --control the first backup has another name.
"""

import os
import subprocess

import rille

import lab

node = lab.team(2)[0].start()
rille.Client(node.dir).write("finding", "k", b"basalt")
first = lab.FOLDER / ("other" if lab.CONTROL else "monday.partial")
if node.call("backup", first).returncode:
    lab.give_up("the first backup failed")
before = sorted(first.rglob("*"))
second = node.call("backup", lab.FOLDER / "monday")
is_kept = sorted(first.rglob("*")) == before

for _ in range(8):
    rille.Client(node.dir).write("image", "k", os.urandom(8 * lab.MIB))
killed = subprocess.Popen([lab.RILLE, "backup", lab.FOLDER / "tuesday", "-n", node.dir])
lab.until((lab.FOLDER / "tuesday.partial" / "log").exists, 30, 0.001)
killed.kill()
killed.wait()
goes_on = (lab.FOLDER / "tuesday").exists() or node.call("backup", lab.FOLDER / "tuesday").returncode == 0
lab.verdict(
    is_kept and goes_on,
    f"the first is kept: {is_kept}, after {second.stderr}; a draft is replaced: {goes_on}",
)
