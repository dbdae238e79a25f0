"""The manual's way to replace a type is to add one, and make the old one read-only. What the bridge gets in between waits in its spool.

The operator then gives the topic the new type. Each message must be saved once, in one type or the other.
With --control, the old type stays writable.
"""

import time

from connectors_lab import CONTROL, Robot, lab, need, robots, spans, until, verdict
from revision_lab import apply, table

STATE = ("--state", str(lab.FOLDER / "state"))
lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
notes = rover.start_bridge(*STATE).program().publisher("/notes")
need(lambda: notes.matched, "the publisher finds the bridge")
time.sleep(1)


def publish(numbers: range) -> None:
    for number in numbers:
        notes.write(number)
    need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")


def stored() -> list[int]:
    return [int(text) for kind in ("finding", "note") for text in lander.stored(kind, "/notes")]


def replace(file: dict) -> None:
    table(file, "finding")["read_only"] = not CONTROL
    file["type"].append({"name": "note", "policy": "all", "urgency": "key"})


publish(range(5))
need(lambda: len(lander.stored("finding", "/notes")) == 5, "the first notes arrive")
apply(lander.node, replace, lander.node, rover.node)
publish(range(5, 10))
rover.stop_bridge()
rover.node.call("sub", "--delete-cursor", "ros2:/notes")
rover = Robot(rover.node, rover.domain, [{"name": "/notes", "type": "note"}]).start_bridge(*STATE)
if until(lambda: stored() == list(range(10)), 20):
    need(lambda: notes.write(10) or until(lambda: 10 in stored(), 2), "a later note arrives")
old = [number for number in stored() if number < 10]
verdict(old == list(range(10)), f"of 0-9 the lander has {spans(old)}; log: {rover.warnings()[-300:]!r}")
