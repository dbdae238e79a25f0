#!/usr/bin/env python3
"""A saved write survives; after a failed commit the node reopens its log; own living records outlast that; a lone intact node answers reads.

n0 is out of range, and saves 20 warnings that live for 10 minutes, and a plan. Then its disk refuses writes with EIO for one second (`--full`:
ENOSPC). One write fails, rightly. No saved byte is touched. But the node's own clean-up shortens its log's file, and it takes that for damage. Its
20 saved warnings reach nobody, not even its own subscribers, and reads fail with CatchingUp for as long as it is alone.
The errors come from a preloaded library, which needs a C compiler. The program is unchanged.
--control: in that second, fsync fails instead of write.
"""
# Variants: --full

import errno
import sys
import time

import rille

from store_lab import CONTROL, Team, drain, faulty_disks, give_up, verdict

types = {
    "warning": {"policy": "all", "urgency": "time-sensitive", "expiry": "10m"},
    "plan": {"policy": "latest", "urgency": "mission-critical"},
}
team = Team(2, types)
faulty_disks(team)
team.start(*team.names)
time.sleep(6)
team.groups()
client = team.client("n0")
client.write("plan", "route", b"saved")
for number in range(20):
    client.write("warning", "", b"%d" % number)
time.sleep(2)
rule = team.folder / "n0.rule"
rule.write_text(
    f"{'sync' if CONTROL else 'write'} / 1000 {errno.ENOSPC if '--full' in sys.argv else errno.EIO}"
)
try:
    team.client("n0", 0.2).write("plan", "other", b"fails")
    give_up("the write did not fail")
except (rille.OutcomeUnknown, rille.NodeDown, rille.DiskFull):
    time.sleep(1)
rule.unlink()
time.sleep(5)
try:
    read = client.get("plan", "route").record.payload.decode()
except rille.CatchingUp:
    read = "CatchingUp"
team.groups(team.names)
time.sleep(8)
got = [
    sum(isinstance(event, rille.Record) for event in drain(team.client(name).subscribe("warning")))
    for name in team.names
]
print(team.log("n0"))
verdict(
    got == [20, 20] and read == "saved",
    f"of 20 saved living warnings, n0's subscriber gets {got[0]} and n1's {got[1]}; the lone read gave {read}",
)
