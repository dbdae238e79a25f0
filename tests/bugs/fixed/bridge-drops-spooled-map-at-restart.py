"""On a node that lacks a revision, the bridge "spools that topic until the type comes", and drops only time-sensitive messages (ros2.md).

A revision has added a `latest` type for /map. The rover gets a new disk and is out of reach, and a program publishes the last map. The bridge is
stopped, as for a sleep, and starts again after the node has the revision. Expected: the team gets that map.
--control: the bridge starts again before the node has the revision.
"""

import contextlib
import time

import rille

from connectors_lab import CONTROL, Robot, lab, need, text_of, until, verdict
from revision_lab import apply, await_revision, blank_disk

STATE = ("--state", str(lab.FOLDER / "state"))
GRID = {"name": "grid", "policy": "latest", "urgency": "key"}

lander, node, third = nodes = [node.start() for node in lab.team(3)]
rover = Robot(node, 1, [{"name": "/map", "type": "grid"}])
apply(lander, lambda file: file["type"].append(GRID), *nodes)
for it in nodes:
    it.stop()
blank_disk(node)
node.start()
publisher = rover.start_bridge(*STATE).program().publisher("/map")
need(lambda: publisher.matched, "the publisher finds the bridge")
time.sleep(2)
publisher.write("last")
need(lambda: publisher.flush() or until(lambda: publisher.flushed, 11), "the bridge acknowledges")
rover.stop_bridge()

if CONTROL:
    rover.start_bridge(*STATE)
    time.sleep(3)
lander.start(), third.start()
await_revision(1, node)
CONTROL or rover.start_bridge(*STATE)


def maps() -> list[str] | None:
    with rille.Client(lander.dir) as client, contextlib.suppress(rille.CatchingUp):
        return [text_of(it.payload) for it in client.scan("grid")]


lab.until(maps, 90, 1)
verdict(maps() == ["last"], f"the lander's maps are {maps()}; log: {rover.warnings()[-300:]!r}")
