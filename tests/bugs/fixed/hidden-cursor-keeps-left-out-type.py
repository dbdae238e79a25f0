#!/usr/bin/env python3
"""When room is short and there is no named cursor, a left-out type's delivered and expired records are pruned (team-file.md).

Two nodes have 4 MiB each. n0 once serves commands for a moment (`--files`: the team has a type for files instead). It fills its budget with "old" records,
and after a restart n1 acknowledges them all. "old" is then taken out of the team file. The node's own hidden cursor counts as a named one, so n0 never
frees those records, and refuses writes for good. Status lists no cursor to delete.
--control: n0 has never served commands.
"""
# Variants: --files

import os
import sys
import time

import rille

from store_lab import CONTROL, MIB, Team, verdict

new = {
    "tile": {"policy": "all", "urgency": "key"},
    "order": {"policy": "all", "urgency": "time-sensitive", "expiry": "2s"},
}
if "--files" in sys.argv:
    new["photo"] = {"policy": "all", "urgency": "key", "files": True}
team = Team(
    2, new | {"old": {"policy": "all", "urgency": "mission-critical"}}, rate=8_000_000, budget=4 * MIB
)
team.start(*team.names)
time.sleep(3)
client = team.client("n0")
if not CONTROL and "--files" not in sys.argv:
    client.serve("order").close()
team.groups()
try:
    while True:
        receipt = client.write("old", "", os.urandom(20_000))
except rille.DiskFull:
    team.restart("n0")
team.groups(team.names)
client.wait_replicated(receipt, timeout=30)
team.edit(team.names, new)
team.restart(*team.names)
for second in range(45):
    try:
        client.write("tile", "", os.urandom(1000))
        verdict(True, f"the write is accepted after {second} s")
    except rille.DiskFull as error:
        refusal = error
        time.sleep(1)
print(refusal)
verdict(
    False,
    f"1 kB is still refused after 45 s, with nothing owed; the cursors in status: {list(client.status().cursors)}",
)
