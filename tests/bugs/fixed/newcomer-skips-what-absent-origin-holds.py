#!/usr/bin/env python3
"""A newcomer gets every record that has not been pruned everywhere.

Three nodes with a disk budget. n0 saves a finding, and n1 and n2 prune it to make room for local tiles. n0 keeps it, for a named cursor.
n3 is added, and started beside n1 and n2 while n0 is out of range. Then n0 comes back and waits until n3 has the finding.

Expected: n3 gets the finding. `--control` writes no tiles, so nothing is pruned.
"""

import contextlib
import os
import subprocess
import sys
import time

import rille

from lab import leave
from store_lab import Team

control = "--control" in sys.argv
types = {"finding": dict(policy="all", urgency="key"), "tile": dict(policy="none", urgency="key")}
team = Team(3, types, rate=10_000_000, top='disk_budget = "4 MiB"\ndisk_faults = 0')


def findings(n):
    with rille.Client(team.dir(n), patience=30) as client:
        return [getattr(event, "payload", "gap") for event in client.subscribe("finding", follow=False)]


try:
    team.start(*team.names, wait=False)
    n0 = rille.Client(team.dir("n0"), patience=30)
    n0.subscribe("finding", cursor="archive").close()
    receipt = n0.write("finding", "skylight", b"basalt")
    assert n0.wait_received(receipt, "n1", timeout=30) and n0.wait_received(receipt, "n2", timeout=30)
    for name in () if control else ("n1", "n2"):
        with rille.Client(team.dir(name), patience=30) as client:
            while findings(name) != ["gap"]:
                with contextlib.suppress(rille.DiskFull):
                    client.write("tile", os.urandom(4).hex(), os.urandom(50_000))
                time.sleep(0.1)
    subprocess.run(
        [
            team.rille,
            "team",
            "change",
            "--add",
            "n3",
            "--into",
            team.folder / "team",
            "-n",
            team.dir("n1"),
            "--timeout",
            "40s",
        ],
        check=True,
        capture_output=True,
    )
    team.groups(["n1", "n2", "n3"])
    team.start("n3", wait=False)
    began = time.time()
    while not findings("n3") and time.time() < began + 50:
        time.sleep(1)
    team.groups(["n0", "n1", "n2", "n3"])
    while len(n0.status().peers) < 3:
        time.sleep(0.2)
    try:
        received = n0.wait_received(receipt, "n3", timeout=30)
    except TimeoutError:
        received = None
    time.sleep(5)
    got, kept = findings("n3"), findings("n0")
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(int(b"basalt" not in got), f"wait_received(finding, n3) gave {received}; n3 has {got}; n0 has {kept}")
