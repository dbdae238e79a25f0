#!/usr/bin/env python3
"""Files arrive, and `no-room` ends once there is room (69, 73). What every teammate has acknowledged is pruned when room is needed (85).

The team file is that of `rille init`, so it has no `disk_budget`. The lander has a disk of 128 MiB to itself. The rover writes 150 MB of tiles,
all acknowledged, with no cursor. The log keeps that history until about 33 MiB are free, and prunes only so far. Files need 48 MiB free, and
never ask it to prune. So from then on the lander can neither receive nor send a file of 19 bytes, while records flow and status has no problem.
A larger disk only takes longer to get there. --mib N sets its size.
--control: 40 MB of tiles. --budget: the same 150 MB with a `disk_budget`, which also holds. Needs the Python client and a mount namespace.
"""

import os
import shutil
import sys

import rille

from files_lab import CONTROL, Team, made, own_mounts, small_disk, verdict

own_mounts()
MIB = int(sys.argv[sys.argv.index("--mib") + 1]) if "--mib" in sys.argv else 128
budget = lambda text: (
    text.replace('# disk_budget = "20 GB"', 'disk_budget = "60 MB"') if "--budget" in sys.argv else text
)
team = Team("rover", "lander", rate_bps=20_000_000, change=budget)
small_disk(team.nodes[1], MIB)
rover, lander = team.start()
client = rille.Client(rover.dir)
for number in range(10 if CONTROL else MIB * 3 // 10):
    receipts = client.write_batch(
        [("map.fine", f"{number}/{part}", os.urandom(100_000)) for part in range(40)]
    )
    client.wait_replicated(receipts[-1], timeout=60)
words = ["--wait", "--timeout", "35s"]
up = rover.call("send", "file", made("log", b"all systems nominal"), *words)
down = lander.call("send", "file", made("plan", b"drive to the skylight"[:19]), *words)
record = rover.call(
    "put",
    "map.fine",
    "large",
    "--file",
    made("tile", os.urandom(4_000_000)),
    "--replicated",
    "--timeout",
    "30s",
)
print(down.stderr.decode().strip(), *lander.call("status").stdout.decode().splitlines()[:2], sep="\n")
verdict(
    up.returncode == down.returncode == 0,
    f"19 bytes to the lander: status {up.returncode}, {lander.transfers()[0]['state']}; from it: status {down.returncode}; a record of 4 MB: "
    f"status {record.returncode}; {shutil.disk_usage(lander.dir).free >> 20} MiB free; problems: {lander.json('status')['problems']}",
)
