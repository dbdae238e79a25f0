#!/usr/bin/env python3
"""A name stands for the last file that was sent and not cancelled, also after a live backup is restored (files.md). Model-written.

A rover sends two versions of `plan` while the base is away. It is backed up just as it has accepted the first: strace holds it
between saving that file and writing its note. The lander gets both. The rover's disk is then replaced from the backup.
Expected: the base gets the second by that name.
--cancel: after the backup the rover cancels both. Expected: the base gets none.
--again: the backup meets the first as it is sent once more.
--unheard: the restored rover catches up with the base, which has heard of neither.
--control: the backup is taken a moment later.
"""
# Variants: --cancel, --again, --again --cancel, --unheard

import subprocess
import sys
import time
from pathlib import Path

from files_lab import CONTROL, Team, folder, lab, made, need, verdict
from revising_lab import blank_disk

CANCEL, AGAIN, UNHEARD = (f"--{it}" in sys.argv for it in ("cancel", "again", "unheard"))
team = Team("rover", "lander", "base")
rover, lander, base = team.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")
team.groups([rover, lander])


def whole(node) -> int:
    return sum(file["state"] == "whole" and file["name"] == "plan" for file in node.transfers())


def take(name: str, seconds: int) -> list[str]:
    base.call("receive", "file", name, "--into", into := folder(), "--timeout", f"{seconds}s")
    return [path.read_text() for path in into.iterdir()]


def states() -> set[int]:
    return {path.stat().st_ino for path in rover.dir.glob("files/*.state")}


if AGAIN:
    rover.json("send", "file", made("plan", b"first"))
    need(lambda: whole(lander), 90, "the lander lacks the first")
    # It saves how far it has got at its next tick.
    time.sleep(3)
tasks = Path(f"/proc/{rover.process.pid}/task").iterdir()
thread = next(task for task in tasks if (task / "comm").read_text() == "files\n")
hold = ["-e", "trace=/^rename", "-e", "inject=/^rename:delay_exit=300s:when=1"]
lab.started.append(tracer := subprocess.Popen(["strace", "-qq", "-o", "/dev/null", *hold, "-p", thread.name]))
need(lambda: "TracerPid:\t0\n" not in (thread / "status").read_text(), 60, "strace does not attach")
before = states()
sending = rover.spawn("send", "file", made("plan", b"first"), stdout=subprocess.DEVNULL)
need(lambda: states() - before, 60, "the rover does not accept the file")
if CONTROL:
    tracer.kill()
    need(lambda: sending.wait() == 0 and whole(lander), 90, "the lander lacks the first")
need(lambda: rover.call("backup", lab.FOLDER / "backup").returncode == 0, 0, "the backup failed")
tracer.kill(), tracer.wait(), sending.wait()
rover.json("send", "file", made("plan", b"second"))
need(lambda: whole(lander) == 2, 90, "the lander lacks files")
for file in rover.transfers() * CANCEL:
    rover.call("transfers", "--cancel", "file", "plan", "--id", file["id"])
rover.json("send", "file", made("before", b"x"))
need(lambda: len(lander.transfers()) == 3, 90, "the lander lacks notes")

rover.kill(), blank_disk(rover, lab.FOLDER / "backup")
team.groups([rover, base if UNHEARD else lander])
rover.start()
need(lambda: rover.json("status").get("catching_up") == [], 90, "the rover does not catch up")
# It looks at each file once a second.
time.sleep(3)
rover.json("send", "file", made("after", b"x"))
team.groups(team.nodes)
need(lambda: take("before", 90) and take("after", 90), 0, "the base gets no files")
got = take("plan", 5 if CANCEL else 60)
verdict(got == ([] if CANCEL else ["second"]), f"the name gives {got}")
