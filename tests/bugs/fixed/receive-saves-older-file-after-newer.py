#!/usr/bin/env python3
"""A name stands for the newest file under it, and older ones stay on the node until they are removed by id (71).

The guide's `rille receive file --into DIR` runs on the rover. The lander sends a large `map`, and then a small corrected `map`, which passes it.
A program moves each file out of the folder as it appears, since none is ever replaced. It is given the new map and then the old one,
with no error, and the node's copy of the new one is gone.
--late: the receiver starts once both have arrived, and nothing is moved. It saves the old map, and refuses the new one.
--control: the second map is sent once the first has arrived.
"""
# Variants: --late

import os
import subprocess
import sys
import threading
import time

from files_lab import CONTROL, Team, folder, made, need, verdict

lander, rover = Team("lander", "rover").start()
inbox, given = folder(), []


def program() -> None:
    while True:
        if (inbox / "map").exists():
            given.append((inbox / "map").read_bytes()[:3].decode())
            (inbox / "map").unlink()
        time.sleep(0.02)


if not (late := "--late" in sys.argv and not CONTROL):
    rover.spawn("receive", "file", "--into", inbox, stdout=subprocess.DEVNULL)
    threading.Thread(target=program, daemon=True).start()
lander.call("send", "file", made("map", b"old" + os.urandom(1_000_000)), *["--wait"] * CONTROL)
time.sleep(2)
lander.call("send", "file", made("map", b"new" + os.urandom(50_000)))
need(lambda: [it["state"] for it in lander.transfers()] == ["delivered"] * 2, 90, "they were not delivered")
time.sleep(2)
if late:
    print(
        rover.call("receive", "file", "--into", inbox, "--no-follow").stderr.decode().strip().split(": ")[-1]
    )
    given.append((inbox / "map").read_bytes()[:3].decode())
verdict(
    given[-1:] == ["new"],
    f"sent old, new; the folder has had {given}; the node's copies: {[it['state'] for it in rover.transfers()]}",
)
