"""With `transient-local`, a subscriber gets each publisher's last message, and ends on the newest (ros2.md). Model-written.

A revision has added a `latest` type for /map, which two publishers write. The rover's node gets a new disk, and starts out of reach with its bridge,
whose `--state` is kept. The second publisher writes again, and the teammates come. Expected: a subscriber on the lander ends on that message.
--deleted: an operator has deleted the first publisher's map, which must stay deleted. --control: only `log/` is lost, so the bridge knows the type.
"""

# Open variants: --deleted

import contextlib
import sys
import time

import rille

from connectors_lab import CONTROL, Robot, lab, need, text_of, until, verdict
from revision_lab import apply, await_revision, blank_disk

STATE, DELETED = ("--state", str(lab.FOLDER / "state")), "--deleted" in sys.argv
GRID = {"name": "grid", "policy": "latest", "urgency": "key"}
TOPICS = [{"name": "/map", "type": "grid", "qos": "transient-local"}]

lander, node, third = nodes = [node.start() for node in lab.team(3)]
apply(lander, lambda file: file["type"].append(GRID), *nodes)


def maps() -> list[str]:
    with rille.Client(lander.dir) as client, contextlib.suppress(rille.CatchingUp):
        return [text_of(it.payload) for it in client.scan("grid") if it.payload]
    return []


rover = Robot(node, 1, TOPICS).start_bridge(*STATE)
first, second = (rover.program().publisher("/map", latched=True, depth=1) for _ in range(2))
for publisher, text in (first, "first"), (second, "second"):
    publisher.write(text)
    need(lambda: text in maps(), "the map arrives")
time.sleep(2)
if DELETED:
    lander.call("delete", "grid", "/map", "--replicated")
    time.sleep(2)

rover.stop_bridge()
for it in nodes:
    it.stop()
node.wipe() if CONTROL else blank_disk(node)
node.start()
rover.start_bridge(*STATE)
time.sleep(6)
second.write("newest")
time.sleep(2)
lander.start(), third.start()
await_revision(1, node)
need(lambda: "newest" in maps(), "the newest map arrives", 60)
time.sleep(12)
viewer = Robot(lander, 2, TOPICS).start_bridge(*STATE).program().subscriber("/n1/map", latched=True)


def is_right() -> bool:
    return viewer.texts[-1:] == ["newest"] and ("first" in viewer.texts) != DELETED


until(is_right, 60)
time.sleep(3)
verdict(until(is_right, 10), f"the subscriber has got {viewer.texts}; the lander has {maps()}")
