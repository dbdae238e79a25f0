"""A bridge that has spooled a `latest` topic under a guess saves its oldest messages for 5 s, and drops the rest, the newest too.

A revision has added a `latest` type for /map. The rover gets a new disk, and starts out of reach with its bridge. A reliable publisher
writes 600 maps of 1 MB, as in ten minutes at 1 Hz, and the bridge acknowledges them. Then the teammates come.
The rover's value must be the last map. With --control the rover has the revision before its bridge starts.
"""

import contextlib
import time

import rille

from connectors_lab import CONTROL, Robot, lab, need, text_of, until, verdict
from revision_lab import apply, await_revision, blank_disk

MAPS = 600
lander, node, third = nodes = [node.start() for node in lab.team(3)]
rover = Robot(node, 1, [{"name": "/map", "type": "grid"}])
apply(
    lander, lambda file: file["type"].append({"name": "grid", "policy": "latest", "urgency": "key"}), *nodes
)
for it in nodes:
    it.stop()
if not CONTROL:
    blank_disk(node)
node.start()
maps = rover.start_bridge("--state", str(lab.FOLDER / "state")).program().publisher("/map")
need(lambda: maps.matched, "the publisher finds the bridge")
time.sleep(2)
for number in range(MAPS):
    maps.write(number, 1_000_000)
    time.sleep(0.04)
need(lambda: maps.flush() or until(lambda: maps.flushed, 11), "the bridge acknowledges", 60)
time.sleep(2)
lander.start(), third.start()
await_revision(1, node)


def values() -> list[int] | None:
    with rille.Client(node.dir) as client, contextlib.suppress(rille.CatchingUp):
        return [int(text_of(it.payload)) for it in client.scan("grid")]


lab.until(lambda: values() == [MAPS - 1], 20, 1)
verdict(
    values() == [MAPS - 1],
    f"of maps 0-{MAPS - 1} the rover ends on {values()}; log: {rover.warnings()[-700:]!r}",
)
