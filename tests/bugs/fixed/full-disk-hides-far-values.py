"""A line: far, relay, rover. The rover's budget is full for a moment while a long-lived value of a new key arrives. Later it has room, and restarts.

It should get the values again. With --control the budget is never full.
"""

import os
import subprocess
import sys
import time

import rille

import claims_lab
import lab

radio = claims_lab.Radio()
radio.linked = lambda a, b: abs(a - b) == 1
home = lab.FOLDER / "t"
subprocess.run(
    [lab.RILLE, "init", home, "--nodes", "far,relay,rover", "--shim", radio.address, "--rate-bps", "1000000"],
    check=True,
    capture_output=True,
)
far, relay, rover = nodes = [lab.Node(home / name) for name in ("far", "relay", "rover")]
for node in nodes:
    file = node.dir / "team.toml"
    file.write_text(
        'disk_budget = "4 MiB"\n' * (node is rover)
        + file.read_text()
        + '[[type]]\nname = "mark"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "1h"\n'
        + '[[type]]\nname = "scrap"\npolicy = "none"\nurgency = "mission-critical"\n'
    )
writer, _, client = (rille.Client(node.start().dir) for node in nodes)
time.sleep(2)
writer.write("mark", "before", b"")
client.acknowledge("slow", client.subscribe("scrap", cursor="slow").token())
for size in () if "--control" in sys.argv else (100_000, 5000, 200, 1):
    try:
        while True:
            client.write("scrap", "k", os.urandom(size))
    except rille.DiskFull:
        pass
for i in range(20):  # The first floors take what room is left.
    writer.write("mark", f"meanwhile-{i:0200}", b"")
    time.sleep(0.05)
time.sleep(2)
had = [r.key for r in client.scan("mark", each_origin=True)]
client.delete_cursor("slow")
time.sleep(3)
client.write("scrap", "k", b"there is room again")
rover.kill()
rover.start()
time.sleep(12)
has = [r.key for r in client.scan("mark", each_origin=True)]
given = [e.key for e in rille.Client(rover.dir).subscribe("mark", follow=False)]
lab.verdict(
    len(has) == len(given) == 21,
    f"before the restart {len(had)} values; 12 s after it each origin's values are {len(has)}, and a subscription gives {len(given)}",
)
