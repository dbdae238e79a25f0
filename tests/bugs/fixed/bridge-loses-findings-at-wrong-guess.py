"""A bridge that has guessed one type wrongly leaves ROS and joins it anew, and loses the bulk `all` messages of its other topics meanwhile.

A revision has added a `latest` type for /scans. The rover gets a new disk, and starts out of reach with its bridge. A reliable publisher
writes /notes, of a type that the team has always had, at 100 Hz, with a depth of 10. Then the teammates come, and the rover gets the revision.
Nobody stops the bridge or the publisher, so each note must be saved once. With --control the added type is `all`, as the bridge guesses.
"""
# Variants: --time-sensitive

import sys
import threading
import time

from connectors_lab import CONTROL, Robot, lab, need, spans, until, verdict
from revision_lab import apply, await_revision, blank_disk

SCAN = {"name": "scan", "policy": "all" if CONTROL else "latest", "urgency": "key"}
if "--time-sensitive" in sys.argv and not CONTROL:
    SCAN |= {"urgency": "time-sensitive", "expiry": "5s"}
lander, node, third = nodes = [node.start() for node in lab.team(3)]
rover = Robot(node, 1, [{"name": "/notes", "type": "finding"}, {"name": "/scans", "type": "scan"}])
apply(lander, lambda file: file["type"].append(SCAN), *nodes)
for it in nodes:
    it.stop()
blank_disk(node)
node.start()
notes = rover.start_bridge("--state", str(lab.FOLDER / "state")).program().publisher("/notes", depth=10)
need(lambda: notes.matched, "the publisher finds the bridge", 90)
time.sleep(2)
count, done = 0, threading.Event()


def publish() -> None:
    global count
    while not done.wait(0.01):
        notes.write(count)
        count += 1


def stored() -> list[int]:
    return list(map(int, rover.stored("finding", "/notes")))


(thread := threading.Thread(target=publish, daemon=True)).start()
time.sleep(2)
lander.start(), third.start()
await_revision(1, node)
time.sleep(10)
done.set(), thread.join()
need(lambda: count - 1 in stored(), "the last note is saved", 90)
until(lambda: stored() == list(range(count)), 5)
verdict(
    stored() == list(range(count)),
    f"of 0-{count - 1} the rover has {spans(stored())}; log: {rover.warnings()[-600:]!r}",
)
