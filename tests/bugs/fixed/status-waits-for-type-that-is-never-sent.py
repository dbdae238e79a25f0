"""No fault. A rover saves one record of a `none` type, and has a backlog for a base that is two hops away. Status must say how long that takes.

It gives no time for as long as the backlog flows, and says that the base has yet to acknowledge the type that is never sent.
With --control, the rover saves no such record.
"""

import random
import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team

radio, nodes = team(3, [kind("scan", "all", "key"), kind("diag", "none", "key")])
rover, relay, base = nodes
radio.line(*nodes)
for node in nodes:
    node.start()
client = rille.Client(rover.dir)
need(lambda: client.wait_received(client.write("scan", "", b"first"), base.name, timeout=30), 1, "no way")
if not CONTROL:
    client.write("diag", "motor", b"warm")
for _ in range(100):
    client.write("scan", "", random.randbytes(30_000))


def debt() -> dict:
    return next(peer for peer in rover.status()["peers"] if peer["node"] == base.name)


time.sleep(10)
before = debt()
time.sleep(15)
after = debt()
left = [it["owed_bytes"]["key"] for it in (before, after)]
need(lambda: 0 < left[1] < left[0], 0, f"the backlog does not flow: {left}")
verdict(
    after["blocked"] is None,
    f"the debt fell from {left[0]} to {left[1]} bytes; status gives {after['drain_ms']:.3g} ms and says {after['blocked']!r}",
)
