"""A node drops no file by a `to` that a disk fault may have taken back.

A revision adds n2 to the recipients of `plan`, while n1 is away. n0 then gets a blank disk, meets only n1, and sends a file. Once n1 has it,
n0 must keep its copy for n2. With --control, n0 loses only its log, and the directory keeps its revision.
"""

import os
import time

import rille

from lab import CONTROL, FOLDER, verdict
from record_lab import kind, team
from revision_lab import apply, blank_disk, table

# Large enough for its chunks to be pruned.
ROUTE = os.urandom(12 << 20)
radio, nodes = team(3, [kind("plan", "all", "key", files=True, to=["n1"])], rate=100_000_000)
origin, sleeper, added = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
for node in nodes:
    rille.Client(node.dir).claim(node.name, timeout=60)
radio.groups([origin, added])
apply(added, lambda file: table(file, "plan")["to"].append("n2"), origin)
origin.kill()
origin.wipe() if CONTROL else blank_disk(origin)
radio.groups([origin, sleeper])
origin.start()
(FOLDER / "route").write_bytes(ROUTE)
rille.Client(origin.dir).send_file("plan", FOLDER / "route")
for node in (sleeper, added):
    (FOLDER / node.name).mkdir(exist_ok=True)
rille.Client(sleeper.dir).receive_file("plan", "route", into=FOLDER / sleeper.name, timeout=60)
time.sleep(12)
radio.groups(nodes)
try:
    rille.Client(added.dir).receive_file("plan", "route", into=FOLDER / added.name, timeout=60)
except (rille.Error, TimeoutError) as error:
    verdict(False, f"the added recipient gets {error!r}")
verdict((FOLDER / added.name / "route").read_bytes() == ROUTE, "the added recipient has the file")
