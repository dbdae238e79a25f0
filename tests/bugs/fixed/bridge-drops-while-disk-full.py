"""Up to 1,000 messages of a bulk `all` topic wait for the node, and a `latest` topic ends with its newest.

A rover's disk budget fills with map tiles while its teammate is away. Its program publishes 20 notes and a new
map. The teammate returns, and the rover has room again. Expected: the teammate ends with all notes and the new map.
With --control the budget is not filled.
"""

import contextlib
import os
import time

import rille

from connectors_lab import CONTROL, DDS, Robot, lab, need, spans, until, verdict

topics = [
    {"name": "/notes", "type": "map.fine"},
    {"name": "/map", "type": "map.coarse", "qos": "transient-local"},
]
nodes = lab.team(2, 10_000_000)
file = nodes[1].dir / "team.toml"
file.write_text(file.read_text().replace('# disk_budget = "20 GB"', 'disk_budget = "8 MiB"'))
lander, rover = (Robot(node.start(), index + 1, topics) for index, node in enumerate(nodes))
rover.start_bridge()
program = rover.program()
notes, chart = program.publisher("/notes"), program.publisher("/map", latched=True, depth=1)
need(lambda: notes.matched and chart.matched, "discovery")
chart.write("old-map")
need(
    lambda: notes.write(-1) or lander.stored("map.fine", "/notes") and lander.stored("map.coarse", "/map"),
    "messages flow",
)
lander.node.kill()
client = rille.Client(rover.node.dir)
for size in [50_000, 1000, 20]:
    with contextlib.suppress(rille.DiskFull):
        while not CONTROL:
            client.write("map.medium", "tile", os.urandom(size))
for number in range(20):
    notes.write(number, 20_000)
    time.sleep(0.05)
chart.write("new-map", 20_000)
time.sleep(1)
lander.node.start()
need(lambda: not any(rover.node.json("status")["peers"][0]["owed_bytes"].values()), "the backlog drains", 60)
need(
    lambda: notes.write(20) or time.sleep(1) or "20" in lander.stored("map.fine", "/notes"),
    "there is room again",
    60,
)
got = lambda: sorted({int(text) for text in lander.stored("map.fine", "/notes")} - {-1})
holds = until(lambda: got() == list(range(21)) and lander.stored("map.coarse", "/map")[-1] == "new-map", 10)
print(rover.warnings(), end="")
verdict(
    holds,
    f"{DDS}: of notes 0-20 the teammate has {spans(got())}, and its map is {lander.stored('map.coarse', '/map')[-1]}",
)
