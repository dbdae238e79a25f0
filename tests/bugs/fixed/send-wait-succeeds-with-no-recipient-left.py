#!/usr/bin/env python3
"""`rille send --wait` lets a user "know that it has arrived", and waits "until every recipient has it" (files, 107).

Files have `to = ["lander"]`, as the guide advises. The lander dies and is retired. From then on each `rille send --wait` exits with 0
within a second, and the origin drops its copy, although no node has a byte of the file. `rille send --wait F && rm F` destroys it.
A wait that was open at the retirement ends in the same way. A record in that position is "lost" (21), and a declined file gives status 3.
--control: the lander lives.
"""

import os
import subprocess
import time

from files_lab import CONTROL, Team, give_up, made, verdict

rover, lander, *others = nodes = Team("rover", "lander", "r2", "r3", "r4", to=["lander"]).start()
if not CONTROL:
    lander.kill()
words = ["--wait", "--timeout", "60s"]
before = rover.spawn("send", "file", made("scan-1", os.urandom(300_000)), *words, stdout=subprocess.DEVNULL)
if not CONTROL:
    time.sleep(5)
    if (done := rover.call("retire", "lander", "--yes", "--timeout", "40s")).returncode:
        give_up(done.stderr.decode())
after = rover.call("send", "file", made("scan-2", os.urandom(300_000)), *words)
statuses = {"scan-1": before.wait(), "scan-2": after.returncode}
held = {
    it["name"]
    for node in nodes
    if node.process.poll() is None
    for it in node.transfers()
    if it["state"] in ("whole", "sending")
}
verdict(
    all(status != 0 or name in held for name, status in statuses.items()),
    f"send --wait exits with {statuses} ({after.stdout.decode().strip()}); files that any node has: {sorted(held)}",
)
