"""Bulk `all` messages wait in the spool while the node is down. Only one that is too large for the `disk_budget` is dropped (ros2.md).

A revision has raised the budget from 4 to 64 MiB, and the rover's scans of 1.5 MB reach the lander. Its node's directory is then lost.
Five more scans wait in the spool. The directory is made anew, as recovery.md says, and the teammates are back 3 s later.
Expected: the lander gets those too. --control: the team file has had 64 MiB from the start.
"""

import subprocess
import time

from connectors_lab import CONTROL, Robot, lab, need, spans, until, verdict
from revision_lab import apply, blank_disk

nodes = lab.team(3, 20_000_000)
file = nodes[0].dir.parent / "team.toml"
file.write_text(
    file.read_text().replace('# disk_budget = "20 GB"', f'disk_budget = "{64 if CONTROL else 4} MiB"')
)
subprocess.run([lab.RILLE, "init", file.parent], check=True, capture_output=True)
topics = [{"name": "/scans", "type": "finding"}]
lander, rover, _ = (Robot(node.start(), place + 1, topics) for place, node in enumerate(nodes))
apply(lander.node, lambda file: file.update(disk_budget="65 MiB" if CONTROL else "64 MiB"), *nodes)
rover.start_bridge("--state", str(lab.FOLDER / "state"))
scans = rover.program().publisher("/scans")
need(lambda: scans.matched, "the publisher finds the bridge")
time.sleep(1)
stored = lambda: list(map(int, lander.stored("finding", "/scans")))
scans.write(0, 1_500_000)
need(lambda: stored() == [0], "the first scan arrives")
for node in nodes:
    node.kill()
for number in range(1, 6):
    scans.write(number, 1_500_000)
need(lambda: scans.flush() or until(lambda: scans.flushed, 11), "the bridge acknowledges")
time.sleep(2)
blank_disk(rover.node)
rover.node.start()
time.sleep(3)
nodes[0].start(), nodes[2].start()
need(lambda: rover.node.json("status").get("revision") == 1, "the rover gets the revision", 60)
time.sleep(2)
scans.write(6, 1_500_000)
need(lambda: 6 in stored(), "the last scan arrives")
verdict(
    stored() == list(range(7)), f"of 0-6 the lander has {spans(stored())}; log: {rover.warnings()[-300:]!r}"
)
