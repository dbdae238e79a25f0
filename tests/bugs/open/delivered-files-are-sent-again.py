"""Four files are delivered, and their origin drops its copies. An observer then calls in for the first time, as a new file is sent.

files.md: "An observer or a new disk gets only what is still on its way", and "once it is delivered no node fetches it again".
With --new-disk it is the lander that comes back instead, without its log. With --control both have taken the old files
at the time, and keep their disks.
"""
# Variants: --new-disk

import os
import subprocess
import sys
import time

import lab
from lab import CONTROL, FOLDER, need, verdict
from shim import Channel

radio, names = Channel(1_000_000, queue_frames=64), ["lander", "rover", "earth"]
words = [
    "init",
    FOLDER / "team",
    "--nodes",
    ",".join(names),
    "--roles",
    "earth=observer",
    "--shim",
    radio.address,
]
subprocess.run([lab.RILLE, *words], check=True, capture_output=True)
lander, rover, earth = (lab.Node(FOLDER / "team" / name) for name in names)
radio.groups([0, 1, 2])
present = [lander, earth] if CONTROL else [lander]
for node in [rover, *present]:
    node.start()


def send(name: str) -> None:
    (FOLDER / name).write_bytes(os.urandom(300_000))
    need(lambda: rover.call("send", "file", FOLDER / name).returncode == 0, 0, "the file was refused")


def take(node: lab.Node, name: str) -> None:
    into = FOLDER / f"{node.name}-got"
    into.mkdir(exist_ok=True)
    done = node.call("receive", "file", name, "--into", into, "--timeout", "120s")
    need(lambda: done.returncode == 0, 0, f"{node.name} did not get {name}: {done.stderr}")


def listed(node: lab.Node, state: str) -> list[str]:
    files = map(lab.json.loads, node.call("transfers", "--json").stdout.splitlines())
    return [file["name"] for file in files if file["state"] == state and file["name"].startswith("old")]


for number in range(4):
    send(f"old-{number}")
    for node in present:
        take(node, f"old-{number}")
need(
    lambda: len(listed(rover, "delivered")) == 4 and not os.listdir(rover.dir / "files"),
    90,
    "the files are not delivered",
)

caller = lander if "--new-disk" in sys.argv else earth
if caller.is_running():
    caller.stop()
if caller is lander and not CONTROL:
    lander.wipe()
caller.start()
since, sent = time.monotonic(), radio.shared.sent_bytes
send("new")
take(caller, "new")
took = time.monotonic() - since
time.sleep(5)
again = listed(caller, "whole")
verdict(
    not again,
    f"{caller.name} was sent {len(again)} delivered files. The new one took {took:.1f} s, and the air carried {(radio.shared.sent_bytes - sent) // 1000} kB",
)
