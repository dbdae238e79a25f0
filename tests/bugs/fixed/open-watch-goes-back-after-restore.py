#!/usr/bin/env python3
"""An open watch outlasts restarts, goes on exactly where it was, and gives each change. Completion is for good (api.md).

The lander's watch has seen a rover complete a task. The lander's log is put back from a backup, and the watch says that another rover holds it.
--control: the lander only restarts.
"""

import subprocess
import time

import rille

import lab
from clients_lab import CONTROL, team

lander, first, second = team(3)
backup = lab.FOLDER / "backup"
assert first.call("claim", "site").returncode == 0
time.sleep(3)
lander.stop()
subprocess.run(["cp", "-a", lander.dir / "log", backup], check=True)
lander.start()
for node, word in (first, "release"), (second, "claim"), (second, "complete"):
    assert node.call(word, "site").returncode == 0
watch = rille.Client(lander.dir).watch_claims()
while (last := watch.next(20)).state != "completed":
    pass
for node in lander, first, second:
    node.stop()
if not CONTROL:
    lander.wipe()
    subprocess.run(["cp", "-a", backup, lander.dir / "log"], check=True)
lander.start()
changes = lab.drain(watch, 3)
lab.verdict(not changes, f"after {last} the watch gives {changes}")
