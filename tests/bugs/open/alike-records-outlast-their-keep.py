"""Model-written. Records that are like each other stay far beyond the duration in `keep`, on every node.

A type has `keep = "3s"`. n0 writes 300 small JSON findings, which both nodes have and nobody reads. 40 s later nearly all are still there.
One of the first is the base of deltas, and nothing behind it goes until its stream has grown by 1 MiB or its writer restarts.
`--control` turns `compress` off.
"""

import json
import time

from keep_lab import CONTROL, Team, brief, verdict

team = Team(2, {"finding": dict(policy="all", urgency="key", keep="3s", compress=not CONTROL)})
team.start("n0", "n1")
client = team.client("n0")
for number in range(300):
    finding = dict(rock="basalt", where="lava tube north", metres=number, seen_by="rover-1")
    receipt = client.write("finding", str(number), json.dumps(finding).encode())
team.received("n0", receipt, "n1")
held = lambda: {name: brief(team.replay(name, "finding")) for name in team.names}  # noqa: E731
time.sleep(40)
verdict(
    all(keys == "gap" for keys in held().values()), f"40 s after the last write, with a keep of 3 s: {held()}"
)
