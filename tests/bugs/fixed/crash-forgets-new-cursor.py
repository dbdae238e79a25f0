"""The node prunes nothing that a cursor has yet to pass, of any type that its subscriptions had (api.md).

An fsync takes 40 ms. A program subscribes with a new cursor, and the node is killed once that call has returned. The subscription
goes on after the restart. The program reads a finding and ends before it has acknowledged that. The node prunes, and the program comes back.
--control: the node is killed a second later.
"""

import contextlib
import os
import subprocess
import threading
import time

import rille

from lab import CONTROL, need, verdict
from store_lab import Team

SLOW = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(40000); return syscall(SYS_fdatasync, fd); }
"""
bulk = {"policy": "all", "urgency": "mission-critical"}
team = Team(2, {"finding": bulk, "scan": bulk}, rate=20_000_000, budget=4 << 20)
library = team.folder / "slow.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW.encode(), check=True)
team.env = lambda name: {"LD_PRELOAD": str(library)}
team.start("n0", "n1")
lander, rover = team.client("n0"), team.client("n1")
need(lambda: lander.status().recovered, 30, "the nodes did not meet")


def keep_disk_busy() -> None:
    with contextlib.suppress(rille.Error), team.client("n0", patience=0) as client:
        while True:
            client.write("scan", "", b"")


for attempt in range(12):
    lander.delete_cursor("science")
    (writer := threading.Thread(target=keep_disk_busy)).start()
    time.sleep(0.5)
    with lander.subscribe("finding", cursor="science") as findings:
        time.sleep(1 if CONTROL else 0)
        team.kill("n0")
        writer.join()
        team.start("n0")
        if "science" not in lander.status().cursors or attempt == 11:
            rover.write("finding", "", b"basalt")
            findings.next(30)
            break


def has_pruned() -> bool:
    with contextlib.suppress(rille.DiskFull):
        assert lander.wait_replicated(lander.write("scan", "", os.urandom(100_000)), timeout=30)
    with lander.subscribe("scan", follow=False) as scans:
        return not isinstance(scans.next(), rille.Record)


need(has_pruned, 60, "the node did not prune")
time.sleep(1)
event = lander.subscribe("finding", cursor="science").next(30)
verdict(
    isinstance(event, rille.Record), f"the cursor gives a {type(event).__name__} after {attempt + 1} kills"
)
