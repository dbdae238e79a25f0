"""A writer has just restarted, so its pose's version is ahead. Its reader crashes, and then shows a lower version as the winner.

With --control the writer has not restarted. Needs the Python client.
"""

import time

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, line, team

nodes = team(*["voter"] * 3, tables=type_table("pose", "latest", "time-sensitive", 'expiry = "8s"'))
line(0, 1)
first, reader, second = (rille.Client(node.start().dir) for node in nodes)
time.sleep(5)
first.write("pose", "k", b"early")
if not CONTROL:
    nodes[0].kill()
    nodes[0].start()
high = first.write("pose", "k", b"first").version
assert until(lambda: (record := reader.get("pose", "k").record) and record.version == high, 5, 0.01)
nodes[1].kill()
line()
nodes[1].start()
time.sleep(0.3)
second.write("pose", "k", b"second")
line(1, 2)
shown = until(lambda: rille.Client(nodes[1].dir).get("pose", "k").record, 3)
lab.verdict(
    not shown or shown.version >= high, f"{high}, and then {shown and (shown.version, shown.payload)}"
)
