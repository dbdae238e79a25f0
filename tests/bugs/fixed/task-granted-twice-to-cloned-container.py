#!/usr/bin/env python3
"""A task is never granted twice, if a running clone has other hardware or another path (P7).

A node runs in a container (a mount namespace), and its volume is copied. It is then granted a task and is paused, as if out of range.
A second container mounts the copy at the same place, and claims the same task. It must not be granted.
The trigger: the mount point has a space, which /proc/self/mountinfo writes as \\040.
--stick: no space, but some other mount of the container has a name that is not UTF-8.
--partitions: no space, but each volume is the root of a file system of its own.
--overlays: each directory lies in its container's own overlay.
--control: none of these. The copy is then noticed.
"""
# Variants: --stick, --partitions, --overlays

import json
import os
import re
import shutil
import signal
import subprocess
import sys

import lab


def give_up(why: str) -> None:
    print(f"set-up failed: {why}")
    sys.exit(2)


case = next(
    (word for word in ("--control", "--stick", "--partitions", "--overlays") if word in sys.argv), "--space"
)
place = lab.FOLDER / ("rover data" if case == "--space" else "rover-data")
stick = os.fsencode(lab.FOLDER) + (b"/CL\xc9" if case == "--stick" else b"/CLE")
place.mkdir()
os.mkdir(stick)
if subprocess.run(["unshare", "-rm", "true"]).returncode:
    give_up("no mount namespace")

a, b, original = lab.team(3)
clone = lab.Node(lab.FOLDER / "clone")


def ask(node: lab.Node, *words: str) -> dict:
    done = subprocess.run([lab.RILLE, *words, "--json", "-n", f"{node.dir}.sock"], capture_output=True)
    return json.loads(done.stdout or "{}")


def start_container(node: lab.Node) -> None:
    volume = {
        "--partitions": 'mount -t tmpfs volume "$2" && cp -a "$1/." "$2"',
        # The upper directory may not lie in another overlay, as the tests' folder does in a container.
        "--overlays": (
            'mount -t tmpfs layers "$3" && mkdir "$3/upper" "$3/work" && '
            'mount -t overlay overlay -o "lowerdir=$1,upperdir=$3/upper,workdir=$3/work" "$2"'
        ),
    }.get(case, 'mount --bind "$1" "$2"')
    script = f'{volume} && mount -t tmpfs stick "$3" && exec "$0" node "$2" --socket "$1.sock"'
    words = ["unshare", "-rm", "sh", "-c", script, lab.RILLE, node.dir, place, stick]
    node.process = subprocess.Popen(words, stderr=open(f"{node.dir}.log", "a"))
    lab.started.append(node.process)
    if not ask(node, "status", "--patience", "10s"):
        give_up(open(f"{node.dir}.log", errors="replace").read())


a.start()
b.start()
start_container(original)
ask(original, "claim", "site-1", "--timeout", "25s")
original.process.send_signal(signal.SIGSTOP)
shutil.copytree(
    f"/proc/{original.process.pid}/root{place}", clone.dir, ignore=shutil.ignore_patterns("*.sock")
)
original.process.send_signal(signal.SIGCONT)
# A container has an address of its own.
text = (clone.dir / "team.toml").read_text()
(clone.dir / "team.toml").write_text(
    text.replace(re.findall(r"127\.0\.0\.1:\d+", text)[-1], lab._free_addresses(1))
)

first = ask(original, "claim", "site-7", "--timeout", "25s")
if first.get("outcome") != "granted":
    give_up(f"no first grant: {first}")
original.process.send_signal(signal.SIGSTOP)
start_container(clone)
second = ask(clone, "claim", "site-7", "--timeout", "25s")
lab.verdict(second.get("outcome") != "granted", f"the original is answered {first}, and its clone {second}")
