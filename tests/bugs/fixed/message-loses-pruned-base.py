"""A short message is a delta on a longer one near the end of a window. The recipient prunes that base, and the message is lost.

With --control the base lies far from the window's end. Needs the Python client.
"""

import os
import time

import rille

import lab
from field_lab import edit
from roles_lab import CONTROL, line, team

WINDOW = 32 << 10  # For two nodes and two types under 4 MiB.

nodes = team("voter", "voter", rate_bps=20_000_000)
edit(nodes, lambda text: 'disk_budget = "4 MiB"\n' + text)
line(0, 1)
writer, reader = (rille.Client(node.start().dir) for node in nodes)
message = os.urandom(250)
writer.write("finding", "filler", os.urandom(WINDOW - (9000 if CONTROL else 760)))
for _ in range(2):
    writer.wait_replicated(writer.write("finding", "k", message), timeout=30)
cursor = reader.subscribe(["finding"], cursor="c")
for _ in range(3):
    cursor.next(10)
reader.acknowledge("c", cursor.token())
line()
owed = writer.write("finding", "k", message[:100])
try:
    for _ in range(100):
        reader.write("tile", "k", os.urandom(100_000))
except rille.DiskFull:
    time.sleep(2)
line(0, 1)
is_replicated = writer.wait_replicated(owed, timeout=30)
writer.wait_replicated(writer.write("finding", "k", b"next"), timeout=30)
event = cursor.next(10)
lab.verdict(
    isinstance(event, rille.Record) and event.payload == message[:100],
    f"replicated: {is_replicated}; the cursor got a {type(event).__name__}",
)
