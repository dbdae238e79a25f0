"""No disk fault. A rover leaves while a finding of it is half sent. Its three teammates, in a line, then have the same bytes of it.

Status must show no debt between them. For as long as the rover is away, each end of the line says that the other is stalled.
With --control, the rover's findings cross before it leaves.
"""

import random
import time

import rille

from lab import CONTROL, need, until, verdict
from record_lab import kind, team

radio, nodes = team(4, [kind("finding", "all", "key")])
base, middle, end, rover = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
line = [(base, middle), (middle, end)]
radio.set([*line, (rover, base)])
client = rille.Client(rover.dir)
need(lambda: client.wait_received(client.write("finding", "", b"first"), end.name, timeout=30), 1, "no way")
receipts = [client.write("finding", "", random.randbytes(2000)) for _ in range(150)]
# A short outage leaves a hole in what the base has.
for pairs in ([*line, (rover, base)], line, [*line, (rover, base)]):
    radio.set(pairs)
    time.sleep(0.1)
if CONTROL:
    need(lambda: client.wait_received(receipts[-1], base.name, timeout=30), 1, "the findings did not cross")
radio.set(line)
rover.kill()


def debt() -> dict:
    return next(peer for peer in base.status()["peers"] if peer["node"] == end.name)


time.sleep(5)
until(lambda: not debt()["owed_bytes"]["key"], 35)
counts = [sum(1 for _ in rille.Client(it.dir).subscribe("finding", follow=False)) for it in (base, end)]
need(lambda: counts[0] == counts[1], 0, f"the two ends have {counts} findings")
last = debt()
verdict(
    not last["owed_bytes"]["key"],
    f"both ends have {counts[0]} findings; status counts {last['owed_bytes']['key']} bytes and says {last['blocked']!r}",
)
