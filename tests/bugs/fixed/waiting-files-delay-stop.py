"""SIGTERM ends a node, however many files it has yet to save.

A lander wakes beside a rover with 1,500 files for it. Each of its fsyncs takes 10 ms more, as on an SD card. It is stopped while it saves their states.
The script counts those that it saves after the signal. All files must come after its next start.
"""

import os
import signal
from pathlib import Path

import rille

from files_lab import Team, made, need, until, verdict

COUNT = 1500
rover, lander = Team("rover", "lander", rate_bps=20_000_000).start()
lander.stop()
client, picture = rille.Client(rover.dir), made("picture", os.urandom(3000))
for number in range(COUNT):
    client.send_file("file", picture, name=str(number))
slow = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=10000"]
tracer = lander.start("strace", "-f", "--seccomp-bpf", "-o", "/dev/null", *slow).process
node = int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text())
saved = lambda: len(list(lander.dir.glob("files/*.state")))
need(lambda: saved() > 100, 120, "no files have come")
os.kill(node, signal.SIGTERM)
before = saved()
tracer.wait()
late = saved() - before
lander.start()
has_all = until(lambda: [it["state"] for it in lander.transfers()] == ["whole"] * COUNT, 200, 2)
verdict(late < 50 and has_all, f"it has saved {late} states after the signal; all files have come: {has_all}")
