"""No fault. Alerts are addressed to an operator's laptop, which is an observer. A rover reaches the base only through that, and waits for replication.

The base saves the alert, and would confirm it as a neighbour. The wait gets no answer for as long as the alert lives.
With --control, the type has no `to`.
"""

import contextlib
import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team, texts

to = {} if CONTROL else {"to": ["n1"]}
radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="1h", **to)], roles={1: "observer"})
rover, laptop, base = nodes
radio.line(rover, laptop, base)
for node in nodes:
    node.start()
time.sleep(5)
client = rille.Client(rover.dir)
receipt = client.write("alert", "", b"rockfall")
need(lambda: texts(rille.Client(base.dir).subscribe("alert")) == ["rockfall"], 10, "the alert did not arrive")
before, answer = laptop.status()["counters"]["commits"], "no answer"
with contextlib.suppress(TimeoutError):
    answer = client.confirm(receipt, timeout=30).name
commits = laptop.status()["counters"]["commits"] - before
radio.groups(nodes)
beside = client.confirm(receipt, timeout=10).name
verdict(
    answer != "no answer",
    f"through the laptop: {answer} within 30 s, in which that made {commits} commits; beside the base: {beside}",
)
