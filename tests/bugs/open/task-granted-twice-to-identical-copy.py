#!/usr/bin/env python3
"""A task is never granted twice (P7).

A node's directory is copied. The node is then granted a task and is paused, as if out of range. Its directory is moved aside, and the copy starts in its place.
That sees the same hardware and path, as a virtual machine that is cloned with its addresses does. It must not be granted the task.
--control: the copy starts at another path.
"""

import shutil
import signal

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
second = Node(place, original.place).start().call("claim", "site-7", "--timeout", "25s")
verdict(second.returncode != 0, f"the copy is answered: {second.stdout.decode()}")
