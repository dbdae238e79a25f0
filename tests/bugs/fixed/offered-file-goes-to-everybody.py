#!/usr/bin/env python3
"""An offered file goes only to those who ask (73; "It is sent only to those who ask" in rille.proto).

A rover offers a bag of 12 MB, and only the lander asks for it. Its chunks were owed to every recipient of the type. So a sleeper that never asked
stopped the download at a quarter of the rover's `disk_budget` of 32 MB, and when it woke, the bag crossed the air once more, only to be dropped.
--control: the type's `to` names only the lander.
--far: the lander is behind a relay and a member. --observer: it is an observer.
--kills: it and the rover are killed on the way. --wiped: it loses its disk on the way, and its program does not ask again.
--absent-asker: the sleeper has begun to fetch a scan of 3 MB. It gets the rest when it wakes.
--late: once awake, the sleeper asks for that scan. --carried: the scan is offered with `--carry`.
"""
# Variants: --far, --observer, --kills, --wiped, --absent-asker, --late, --far --absent-asker --kills, --far --late
# Open variants: --absent-asker --carried

import os
import shutil
import subprocess
import sys
import time

from files_lab import CONTROL, Robot, Team, folder, made, need, until, verdict

FAR, OBSERVER, KILLS, WIPED, ABSENT, LATE = (
    f"--{it}" in sys.argv for it in ("far", "observer", "kills", "wiped", "absent-asker", "late")
)
budget = lambda text: text.replace('# disk_budget = "20 GB"', 'disk_budget = "32 MB"')
names = ["rover", "lander" + "=observer" * OBSERVER, "sleeper"] + ["puck=relay", "scout"] * FAR
team = Team(*names, rate_bps=8_000_000, to=["lander"] * CONTROL, change=budget)
rover, lander, sleeper, *between = team.start()
bag, scan = os.urandom(12_000_000), os.urandom(3_000_000)


def listed(node: Robot, name: str) -> dict:
    return next((it for it in node.transfers() if it["name"] == name), {"state": None, "bytes": 0})


def ask(node: Robot, name: str, beyond: int) -> None:
    """A program asks, and ends once more than `beyond` bytes have come."""
    program = node.spawn("receive", "file", name, "--into", folder(), stderr=subprocess.DEVNULL)
    if not until(lambda: listed(node, name)["bytes"] > beyond, 60):
        verdict(False, f"{node.name} has {listed(node, name)['bytes']} bytes of the {name} after 60 s")
    program.kill()


def has(node: Robot, name: str, content: bytes, seconds: int) -> bool:
    done = node.call("receive", "file", name, "--into", into := folder(), "--timeout", f"{seconds}s")
    return done.returncode == 0 and (into / name).read_bytes() == content


rover.call("send", "file", made("scan", scan), "--offer", *["--carry"] * ("--carried" in sys.argv))
if ABSENT:
    ask(sleeper, "scan", 0)
sleeper.stop()
team.line(rover, *between, lander)
rover.call("send", "file", made("bag", bag), "--offer")
began = time.monotonic()
if KILLS:
    for node, beyond in ((lander, 2_000_000), (rover, 5_000_000)):
        ask(lander, "bag", beyond)
        node.kill(), node.start()
if WIPED:
    ask(lander, "bag", 2_000_000)
    lander.kill(), lander.wipe(), shutil.rmtree(lander.dir / "files"), lander.start()
    if not until(lambda: listed(lander, "bag")["state"] == "whole", 90, 0.5):
        verdict(False, f"the new disk lists the bag as {listed(lander, 'bag')['state']}")
if not has(lander, "bag", bag, 150 if FAR else 60):
    verdict(False, f"the asker has {listed(lander, 'bag')['bytes'] / 1e6:.1f} of 12 MB; {rover.problems()}")
took = time.monotonic() - began

is_told = lambda: any(it["state"] in ("whole", "removed") for it in listed(rover, "bag")["recipients"])
need(is_told, 30, "the rover has not heard that the bag has come")
team.line(rover, *between, sleeper)
before = team.sent_bytes
sleeper.start()
is_served = has(sleeper, "scan", scan, 90) if ABSENT or LATE else not time.sleep(25)
air, state = team.sent_bytes - before, listed(sleeper, "bag")["state"]
allowed = 1_000_000 + len(scan) * 1.2 * (ABSENT or LATE)
verdict(
    is_served and state == (None if CONTROL else "offered") and air < allowed * (len(between) + 1),
    f"the bag came in {took:.0f} s; the sleeper, which lists it as {state} and the scan as {listed(sleeper, 'scan')['state']}, "
    f"then takes {air / 1e6:.1f} MB of air",
)
