#!/usr/bin/env python3
"""A task is never granted twice (P7).

A node's directory is copied. The node is then granted a task and is paused, as if out of range. Its directory is moved aside, and the copy starts in its place.
That sees the same hardware and path, as a virtual machine that is cloned with its addresses does. It must not be granted the task.
--machine: the original's process is out of sight, and the copy runs on another boot of a virtual machine's kernel.
--control: the copy starts at another path.
"""
# Variants: --machine

import shutil
import signal
import subprocess
import sys
import uuid

import lab

if "--machine" in sys.argv:
    lab.own_mounts()
from relays_lab import CONTROL, Node, Team, verdict

team = Team("voter", "voter", "voter")
original = team.start()[2]
assert original.client.claim("site-1", timeout=60)
original.process.send_signal(signal.SIGSTOP)
place = shutil.copytree(original.dir, team.home / "copy", ignore=shutil.ignore_patterns("*.sock"))
original.process.send_signal(signal.SIGCONT)
assert original.client.claim("site-7", timeout=60)
original.process.send_signal(signal.SIGSTOP)
if not CONTROL:
    original.dir.rename(team.home / "aside")
    place = place.rename(original.dir)
if "--machine" in sys.argv:
    original.process.kill()
    original.process.wait()
    for name, text in [("sys/kernel/random/boot_id", uuid.uuid4()), ("cpuinfo", "flags : hypervisor")]:
        (file := team.home / name.replace("/", "-")).write_text(f"{text}\n")
        subprocess.run(["mount", "--bind", file, f"/proc/{name}"], check=True)
second = Node(place, original.place).start().call("claim", "site-7", "--timeout", "25s")
verdict(second.returncode != 0, f"the copy is answered: {second.stdout.decode()}")
