"""`rille check` of a sound, running node whose disk is full ends with "the node has needed a segment's room", and gives no report.

The node empties the index of a segment that it prunes, and `check` expects that only of the segment. A node on 80 MiB takes scans,
and checks run beside it, each held up now and then as on a busy machine. With --control the node prunes for its budget, on a disk with room.
Needs root.
"""

import os
import random
import signal
import subprocess
import threading
import time

import rille

import lab
import storage_lab
from lab import CONTROL, MIB
from record_lab import kind

storage_lab.own_namespaces()
rover, lander = storage_lab.team(2, 64 * MIB, 10**9, kind("scan", "all", "mission-critical"))
storage_lab.set_budget(rover, 64 * MIB if CONTROL else None)
rover = storage_lab.small_disk(rover, (400 if CONTROL else 80) * MIB).start()
lander.start()


def write() -> None:
    client = rille.Client(rover.dir)
    while True:
        storage_lab.write_within(client, "scan", "", os.urandom(100_000), 10)
        time.sleep(0.005)


threading.Thread(target=write, daemon=True).start()
lab.need(lambda: lab.log_bytes(rover.dir) > 40 * MIB, 60, "the node does not fill")
time.sleep(11)
checks, failures, end = 0, [], time.monotonic() + 50
while time.monotonic() < end and len(failures) < 2:
    check = subprocess.Popen(
        [lab.RILLE, "check", rover.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    lab.started.append(check)
    for _ in range(0 if os.environ.get("NOPAUSE") else 4):
        time.sleep(random.uniform(0.002, 0.015))
        check.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0, 0.3))
        check.send_signal(signal.SIGCONT)
    output, checks = check.communicate()[0], checks + 1
    if check.returncode:
        failures.append((check.returncode, output.decode()[-200:]))
lab.verdict(not failures, f"of {checks} checks these failed: {failures}")
