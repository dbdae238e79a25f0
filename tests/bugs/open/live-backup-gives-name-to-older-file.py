#!/usr/bin/env python3
"""A name stands for the last file that was sent and not cancelled, also after a live backup is restored (files.md). Model-written.

A rover sends versions of `plan` while the base is away, and is backed up meanwhile. The lander gets them all. The rover's disk is
then replaced from the backup. Expected: the base gets the last version by that name.
--cancel: after the backup the rover cancels them all. Expected: the base gets none.
The backup must meet a file that the node has just accepted, so the script takes backups until one has, or else restores the last. Meanwhile the
fsyncs of both take 30 ms, by strace. --control: a backup that has met none.
"""
# Variants: --cancel

import hashlib
import subprocess
import sys
import threading
import time

import rille

from files_lab import CONTROL, Team, folder, give_up, lab, made, need, verdict
from revising_lab import blank_disk

CANCEL = "--cancel" in sys.argv
team = Team("rover", "lander", "base")
rover, lander, base = team.start()
team.groups([rover, lander])
client, ids, stop = rille.Client(rover.dir), {}, threading.Event()


def send() -> None:
    text = f"version {len(ids) + 1}"
    ids[text] = client.send_file("file", made("plan", text.encode())).id


def keep_sending() -> None:
    for _ in range(5):
        stop.is_set() or send()


def cancel_all() -> None:
    for file in client.transfers():
        client.remove_file("file", "plan", id=file.id)


def just_accepted(backup) -> list[str]:
    """The versions whose saved manifests end without an epoch, and of which the backup's log has nothing yet."""
    found, log = [], b"".join(path.read_bytes() for path in (backup / "log").iterdir())
    for text, id in list(ids.items()):
        if (path := backup / f"files/{id:016x}.state").exists() and path.stem.encode() not in log:
            time_on = path.read_bytes().split(hashlib.sha256(text.encode()).digest())[1][2:]
            found += [text] * (time_on[next(at for at, byte in enumerate(time_on) if byte < 128) + 1] == 0)
    return found


slow = [
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_exit=30000",
]
lab.started.append(tracer := subprocess.Popen(["strace", *slow, "-p", str(rover.process.pid)]))
time.sleep(0.5)
last_try = time.monotonic() + 80
for tries in range(1, 61):
    stop.clear(), (sender := threading.Thread(target=keep_sending)).start()
    backup = folder() / "backup"
    done = subprocess.run(
        ["strace", *slow, lab.RILLE, "backup", backup, "-n", rover.dir], capture_output=True
    )
    stop.set(), sender.join()
    done.returncode == 0 or give_up(f"backup: {done.stderr}")
    if bool(caught := just_accepted(backup)) != CONTROL:
        break
    # A backup would take long to reach the newest of many files.
    cancel_all()
    if time.monotonic() > last_try:
        break
tracer.terminate(), tracer.wait()
send(), send()
last = list(ids)[-1]
need(
    lambda: sum(it["state"] == "whole" and int(it["id"], 16) == ids[last] for it in lander.transfers()),
    90,
    "the lander lacks files",
)
if CANCEL:
    cancel_all()
time.sleep(4)
rover.kill(), blank_disk(rover, backup), rover.start()
need(lambda: not rover.json("status")["catching_up"], 90, "the rover does not catch up")
time.sleep(4)
team.groups(team.nodes)
time.sleep(12)
done = base.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "15s")
got = [path.read_text() for path in into.iterdir()]
verdict(
    got == ([] if CANCEL else [last]),
    f"backup {tries} met {caught}; the last is {last}{', and all are cancelled' * CANCEL}; "
    f"receive exits with {done.returncode} and saves {got} {done.stderr.decode().strip()}",
)
