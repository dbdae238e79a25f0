#!/usr/bin/env python3
"""`rille export` "also works on a copy" (export.md), and changes no record.

Three stopped nodes' directories are collected with `cp -a`. Each is exported to a file beside it, while all three logs have a reader.
- With `--moved`, they are the originals, in a directory that was moved.
- With `--read-only`, there is no reader, and the user may write only the directory around the copies.
Expected: every export exits with 0, and no file of a copy is renamed. `--control` puts the files in another directory.
"""
# Variants: --moved, --read-only

import fcntl
import os
import shutil
import subprocess
import sys
import time

import lab
from operator_lab import CONTROL, put, run, start, stop

MOVED = "--moved" in sys.argv
nodes = lab.team(3)
for node in nodes:
    assert start(node)
    put(node, "finding", "k", "basalt")
stop(*nodes)
time.sleep(0.1)  # File times advance in ticks.
dump, other = lab.FOLDER / "dump", lab.FOLDER / "other"
other.mkdir()
run(*(["mv"] if MOVED else ["cp", "-a"]), nodes[0].dir.parent, dump)
program, user = lab.RILLE, {}
if "--read-only" in sys.argv:
    program, user = shutil.copy(lab.RILLE, other), {"user": 65534} if os.getuid() == 0 else {}
    run("chmod", "-R", "a=rX", dump)
    run("chmod", "777", dump, other, lab.FOLDER)
else:
    for log in dump.glob("*/log"):
        fcntl.flock(os.open(log, os.O_RDONLY), fcntl.LOCK_SH)  # As a long export does.
files = set(dump.glob("*/log/*"))
exports = [
    subprocess.Popen(
        [program, "export", dump / name, "-o", (other if CONTROL else dump) / f"{name}.mcap"],
        stderr=subprocess.PIPE,
        **user,
    )
    for name in (node.dir.name for node in nodes)
]
errors = [export.stderr.read().decode().strip() for export in exports if export.wait()]
renamed = files - set(dump.glob("*/log/*"))
lab.verdict(
    not errors and (MOVED or not renamed),
    f"{len(errors)} of {len(exports)} exports failed: {errors[:1]}; {len(renamed)} files were renamed",
)
