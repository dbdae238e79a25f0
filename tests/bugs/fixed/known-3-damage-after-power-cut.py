#!/usr/bin/env python3
"""A value is rewritten and replicated. A power cut takes that commit's unsynced proofs and stamp, all of the commit is
then zeroed, and the node starts alone.

Expected: the node notices the damage, so a read gives the saved value or says "catching up".

--control zeroes the commit without the power cut.
"""

import os
import sys

import rille

import lab

rover, lander = (node.start() for node in lab.team(2))
client, log = rille.Client(rover.dir), rover.dir / "log"
client.wait_replicated(client.write("map.coarse", "3/4", b"old value"), timeout=60)
[stamp] = log.glob("stamp-*")
older_time = stamp.stat().st_mtime_ns
older_proof = (log / "synced").read_bytes()
client.wait_replicated(client.write("map.coarse", "3/4", b"new value"), timeout=60)
rover.kill()
lander.kill()

segment = max(log.glob("*.log"))
start = int.from_bytes(older_proof[8:12], "little")
with segment.open("r+b") as file:
    os.pwrite(file.fileno(), bytes(segment.stat().st_size - start), start)
if "--control" not in sys.argv:
    with (log / "synced").open("r+b") as file:
        file.write(older_proof)
    os.utime(stamp, ns=(older_time, older_time))

try:
    record = rille.Client(rover.start().dir).get("map.coarse", "3/4").record
    answer = record and record.payload
except rille.CatchingUp:
    answer = "catching up"
lab.verdict(answer in (b"new value", "catching up"), f"the read gives {answer!r}")
