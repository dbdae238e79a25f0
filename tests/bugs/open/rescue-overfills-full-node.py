#!/usr/bin/env python3
"""A slow rover whose disk is full of tiles copies them all to rescue them from a deleted prefix, whatever its room, and goes down.

Apart, the lander deletes `a/`. The rover, 20 minutes behind, then writes tiles there until they are refused. They meet.
Expected: it stays up and within its `disk_budget`, and goes on taking warnings. With `--control` its clock is right. `--tmpfs`: the disk is that small, and there is no budget.
"""
# Variants: --tmpfs

import os
import shutil
import subprocess
import sys
import time

import lab

if "--tmpfs" in sys.argv:
    lab.own_mounts()

import rille

from keep_lab import MIB, Team

ROOM, TMPFS = int(os.environ.get("ROOM", 64)) * MIB, "--tmpfs" in sys.argv
types = {
    "map": dict(policy="latest", urgency="key"),
    "warning": dict(policy="all", urgency="time-sensitive", expiry="2s"),
    "finding": dict(policy="all", urgency="mission-critical"),
}
team = Team(2, types, {} if TMPFS else {"n1": dict(disk_budget=ROOM)})
if TMPFS:
    shutil.move(team.dir("n1"), team.folder / "aside")
    team.dir("n1").mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={ROOM},mode=700", "none", team.dir("n1")], check=True
    )
    lab.mounts.append(team.dir("n1"))
    shutil.copytree(team.folder / "aside", team.dir("n1"), dirs_exist_ok=True)
team.skew = {} if lab.CONTROL else {"n1": -1200}
team.start("n0", "n1")
lander, rover = team.client("n0"), team.client("n1", 2)
team.received("n1", rover.write("map", "hello", b"x"), "n0")
team.groups()
time.sleep(1)
lander.delete_prefix("map", "a/")
lander.write("map", "end", b"x")
time.sleep(1)
count = 0
try:
    while count * 50_000 < ROOM * float(os.environ.get("FILL", 1)):
        rover.write("map", f"a/{count}", os.urandom(50_000))
        count += 1
except rille.DiskFull:
    pass
before, peak, refused = team.used("n1"), 0, {}
team.groups(team.names)
end = time.monotonic() + 25
while time.monotonic() < end and team.process["n1"].poll() is None:
    peak = max(peak, team.used("n1"))
    for kind in ("warning", "finding"):
        try:
            rover.write(kind, "k", b"x")
        except rille.Error as error:
            refused[kind, type(error).__name__] = refused.get((kind, type(error).__name__), 0) + 1
    time.sleep(0.05)


def kept():
    try:
        scan = rover.scan("map", "a/")
        return len(list(scan)) + len(scan.conflicts)
    except rille.Error as error:
        return str(error)[-100:]


first = kept()
team.stop("n1")
team.start("n1", wait=False)
time.sleep(10)
lab.verdict(
    peak <= ROOM and not refused and first == kept() == count,
    f"{count} tiles in {before} bytes; peak {peak} of {ROOM}; refused {refused}; kept: {first}; after a restart: {kept()}",
)
