"""A revision that was made from another robot's file does not end an archive's `keep = "always"`.

The lander's own team file keeps `science` "always", in the type's table. A rover's has no `keep`. On the rover, an operator applies the
first revision, which gives the type a short one. No file that the operator has seen says "always".
With --control the lander's own `[[node]]` table says "always" instead.
"""

import time

import rille

from lab import CONTROL, verdict
from record_lab import kind, team
from revision_lab import apply, exported, table

radio, nodes = team(3, [kind("science", "all", "key")], rate=10_000_000)
lander, rover, _ = nodes
file = lander.dir / "team.toml"
if CONTROL:
    file.write_text(file.read_text().replace('name = "n0"\n', 'name = "n0"\nkeep = { science = "always" }\n'))
else:
    file.write_text(file.read_text() + 'keep = "always"\n')
radio.groups(nodes)
for node in nodes:
    node.start()
apply(rover, lambda file: table(file, "science").update(keep="2s"), *nodes)
client = rille.Client(rover.dir)
receipts = [client.write("science", str(number), b"basalt") for number in range(20)]
client.wait_received(receipts[-1], lander.name, timeout=30)
time.sleep(20)
kept = sum("key" in step for step in exported(lander.dir, "science"))
verdict(kept == 20, f"the archive has {kept} of 20 records. Its problems: {lander.problems()}")
