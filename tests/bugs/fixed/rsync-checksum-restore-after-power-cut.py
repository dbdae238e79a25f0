"""A node notices a log that `rsync` has put back, and its reads do not go back.

A backup of a's log is taken in its last boot, and put back with `rsync -rc --inplace` after it was killed. Expected: a, alone,
is catching up, or has the replicated value. `--control` leaves out `-c`.
--stale-stamp: power fails as soon as the write is saved. Unless strace has seen a sync of the log's stamp by then, that has the time
that it had in the backup. That shows without `-c` too, so its control is the plain script.
--teammates-write: the same, but b has written the value, and power fails as soon as a has shown it.
--no-truncation: the files that differ are written over as by `dd conv=notrunc`.
--changed-blocks: only the blocks that differ are written, and nothing is truncated.
"""
# Variants: --stale-stamp, --teammates-write, --no-truncation, --stale-stamp --no-truncation
# Open variants: --stale-stamp --changed-blocks

import os
import re
import subprocess
import sys
import time

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
is_teammates = "--teammates-write" in sys.argv
client, trace, is_stale = a.client(), team.home / "trace", is_teammates or "--stale-stamp" in sys.argv
client.wait_replicated(client.write("map.coarse", "k", b"old"), timeout=10) or lab.give_up("not replicated")
time.sleep(1.5)
if is_stale:
    options = ["-f", "-y", "-o", trace, "-e", "trace=utimensat,fsync", "-p", str(a.process.pid)]
    tracer = subprocess.Popen(["strace", *options], stderr=subprocess.PIPE)
    tracer.stderr.readline()
    # The thread that syncs the stamp rests for a second after this.
    time.sleep(1.5)
    client.write("diagnostics", "k", b"")
    time.sleep(0.1)
subprocess.run(["cp", "-a", a.dir / "log", team.home / "backup"], check=True)
receipt = (b.client() if is_teammates else client).write("map.coarse", "k", b"new")
deadline = time.monotonic() + 10
while a.value("map.coarse", "k") != b"new":
    time.monotonic() < deadline or lab.give_up("not delivered")
if not is_stale:
    client.wait_replicated(receipt, timeout=10) or lab.give_up("not replicated")
    time.sleep(1.5)
a.kill(), b.stop()
if is_stale:
    tracer.wait()
    (stamp,) = (a.dir / "log").glob("stamp-*")
    calls = re.findall(r"(\w+)\(.*/stamp-[^,\n]*(?:, \[\{tv_sec=(\d+), tv_nsec=(\d+))?", trace.read_text())
    synced = [
        before for before, call in zip(calls, calls[1:]) if (before[0], call[0]) == ("utimensat", "fsync")
    ]
    times = [int(seconds) * 10**9 + int(nanos) for _, seconds, nanos in synced]
    durable = times[-1] if times else (team.home / "backup" / stamp.name).stat().st_mtime_ns
    os.utime(stamp, ns=(durable, durable))
if "--no-truncation" in sys.argv:
    for file in (team.home / "backup").iterdir():
        if file.read_bytes() != (target := a.dir / "log" / file.name).read_bytes():
            subprocess.run(["dd", "conv=notrunc", "status=none", f"if={file}", f"of={target}"], check=True)
elif "--changed-blocks" in sys.argv:
    for file in (team.home / "backup").iterdir():
        with file.open("rb") as source, (a.dir / "log" / file.name).open("r+b") as target:
            for position in range(0, file.stat().st_size, 4096):
                if (block := source.read(4096)) != os.pread(target.fileno(), 4096, position):
                    os.pwrite(target.fileno(), block, position)
else:
    flags = "-r" if lab.CONTROL else "-rc"
    subprocess.run(["rsync", flags, "--inplace", f"{team.home}/backup/", f"{a.dir}/log/"], check=True)
a.start()
try:
    value = a.value("map.coarse", "k")
except rille.CatchingUp:
    value = "CatchingUp"
lab.verdict(value != b"old", f'"new" was saved, and after the restore a reads {value}')
