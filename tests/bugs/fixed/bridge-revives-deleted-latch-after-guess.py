"""`rille delete` withdraws a bridged map, and a restart of the bridge does not repeat a transient-local history (ros2.md, details.md).

A revision has added a `latest` type for /map, which a transient-local publisher writes once. An operator deletes that wrong map. The rover's
node then gets a new disk, and starts out of reach with its bridge, whose `--state` is kept. Expected: the map stays deleted when the teammates come.
--control: only `log/` is lost, so that the bridge knows the type.
"""

import contextlib
import time

import rille

from connectors_lab import CONTROL, Robot, lab, need, text_of, verdict
from revision_lab import apply, await_revision, blank_disk

STATE = ("--state", str(lab.FOLDER / "state"))
GRID = {"name": "grid", "policy": "latest", "urgency": "key"}

lander, node, third = nodes = [node.start() for node in lab.team(3)]
rover = Robot(node, 1, [{"name": "/map", "type": "grid", "qos": "transient-local"}])
apply(lander, lambda file: file["type"].append(GRID), *nodes)


def maps() -> list[str] | None:
    with rille.Client(lander.dir) as client, contextlib.suppress(rille.CatchingUp):
        return [text_of(it.payload) for it in client.scan("grid") if it.payload]


rover.start_bridge(*STATE).program().publisher("/map", latched=True, depth=1).write("wrong")
need(lambda: maps() == ["wrong"], "the map arrives")
time.sleep(2)
lander.call("delete", "grid", "/map", "--replicated")
time.sleep(2)
need(lambda: maps() == [], "the map is deleted")

rover.stop_bridge()
for it in nodes:
    it.stop()
node.wipe() if CONTROL else blank_disk(node)
node.start()
rover.start_bridge(*STATE)
time.sleep(6)
lander.start(), third.start()
await_revision(1, node)
lab.until(maps, 20, 1)
verdict(maps() == [], f"the lander's maps are {maps()}")
