#!/usr/bin/env python3
"""A slow rover whose disk is full of tiles runs out of room while it rescues them from a deleted prefix, and stays down.

Expected: it takes warnings all the time, keeps every tile as a conflict, and takes findings again.
With `--findings` it must not refuse a single finding meanwhile.
"""
# Open variants: --findings

import os
import shutil
import subprocess
import sys
import time

import lab

lab.own_mounts()

import rille  # noqa: E402

from keep_lab import MIB, Team  # noqa: E402

types = {
    "map": dict(policy="latest", urgency="key"),
    "warning": dict(policy="all", urgency="time-sensitive", expiry="2s"),
    "finding": dict(policy="all", urgency="mission-critical"),
}
team = Team(2, types)
shutil.move(team.dir("n1"), team.folder / "aside")
team.dir("n1").mkdir()
subprocess.run(
    ["mount", "-t", "tmpfs", "-o", f"size={64 * MIB},mode=700", "none", team.dir("n1")], check=True
)
lab.mounts.append(team.dir("n1"))
shutil.copytree(team.folder / "aside", team.dir("n1"), dirs_exist_ok=True)
team.skew = {"n1": -1200}
team.start("n0", "n1")
lander, rover = team.client("n0"), team.client("n1")
team.received("n1", rover.write("map", "hello", b"x"), "n0")
team.groups()
time.sleep(1)
lander.delete_prefix("map", "a/")
time.sleep(1)


def is_taken(kind, key="k", payload=b"x"):
    try:
        return bool(rover.write(kind, key, payload))
    except rille.Error:
        return False


count = 0
while is_taken("map", f"a/{count}", os.urandom(50_000)):
    count += 1
team.groups(team.names)
refused = set()


def has_rescued_all():
    refused.update(kind for kind in ("warning", "finding") if not is_taken(kind))
    try:
        return sum(kind.conflicts for kind in rover.status().types) == count
    except rille.Error:
        return False


is_kept = lab.until(has_rescued_all, 60, 0.05)
allowed = set() if "--findings" in sys.argv else {"finding"}
lab.verdict(
    is_kept and refused <= allowed and lab.until(lambda: is_taken("finding"), 20),
    f"all {count} tiles are kept: {is_kept}; it has refused {refused}",
)
