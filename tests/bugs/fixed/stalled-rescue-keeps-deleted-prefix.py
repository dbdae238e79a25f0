#!/usr/bin/env python3
"""One value that waits for room to be rescued keeps a deleted prefix from freeing any room on a full rover, and stops the deleter's later values.

The rover, 20 minutes behind, holds 20 MB of the lander's tiles under `a/`. Apart, the lander deletes `a/` and writes `end`. The rover writes 1 MB as `a/0`, and
another program leaves half a MiB of its disk free. It meets the lander.
Expected: the tiles' room is freed, so the rover takes findings again, and gets `end`. With `--control` its clock is right.
With `--two` the rover's value is under another prefix, which the lander deletes first.
"""
# Open variants: --two

import os
import shutil
import subprocess
import sys
import time

import lab

lab.own_mounts()

import rille

from keep_lab import MIB, Team

types = {
    "map": dict(policy="latest", urgency="key"),
    "finding": dict(policy="all", urgency="mission-critical", to=["n2"]),
}
team = Team(3, types, rate=40_000_000)
shutil.move(team.dir("n1"), team.folder / "aside")
team.dir("n1").mkdir()
subprocess.run(
    ["mount", "-t", "tmpfs", "-o", f"size={64 * MIB},mode=700", "none", team.dir("n1")], check=True
)
lab.mounts.append(team.dir("n1"))
shutil.copytree(team.folder / "aside", team.dir("n1"), dirs_exist_ok=True)
team.skew = {} if lab.CONTROL else {"n1": -1200}
team.start(*team.names)
lander, rover = team.client("n0"), team.client("n1", 2)
receipts = [lander.write("map", f"a/tile-{number}", os.urandom(50_000)) for number in range(400)]
team.received("n0", receipts[-1], "n1")
team.stop("n2")
team.groups()
time.sleep(1)
if "--two" in sys.argv:
    os.environ["KEY"] = "b/0"
    lander.delete_prefix("map", "b/")
lander.delete_prefix("map", "a/")
lander.write("map", "end", b"x")
time.sleep(1)
rover.write("map", os.environ.get("KEY", "a/0"), os.urandom(int(os.environ.get("SIZE", 1_000_000))))


def takes(size: int) -> bool:
    try:
        return bool(rover.write("finding", "k", os.urandom(size)))
    except rille.DiskFull:
        return False


(team.dir("n1") / "bag").write_bytes(
    bytes(shutil.disk_usage(team.dir("n1")).free - int(float(os.environ.get("FREE", 0.5)) * MIB))
)
time.sleep(2)
before = team.used("n1")
team.groups(["n0", "n1"])
is_freed = lab.until(lambda: team.used("n1") < before - 10_000_000, 30)
time.sleep(3)
read = rover.get("map", "end")
is_kept = lab.until(
    lambda: (
        any(lander.get("map", os.environ.get("KEY", "a/0"))[:1])
        or lander.get("map", os.environ.get("KEY", "a/0")).conflict
    ),
    10,
)
lab.verdict(
    bool(is_freed and read.record and is_kept),
    f"{before} bytes, then {team.used('n1')}; a/tile-0: {bool(rover.get('map', 'a/tile-0').record)}; end: {bool(read.record)}, in_step {read.in_step}; own value kept: {bool(is_kept)}; takes a finding: {takes(50_000)}",
)
