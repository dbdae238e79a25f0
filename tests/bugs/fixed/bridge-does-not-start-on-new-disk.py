"""Bulk messages wait in the bridge while the node lacks their type, and shared types flow until it has the revision.

A revision has added the type of /scans. The rover gets a new disk, and starts out of reach with its bridge. The bridge must run, and
the messages of /notes and /scans must reach the lander later. With --latest the last scan must. With --time-sensitive none of those
may, as they have expired. Later ones must arrive in every case. With --control, the type was in the team file from the start.
"""
# Variants: --latest, --time-sensitive

import sys
import time

import rille

from connectors_lab import CONTROL, Robot, lab, need, spans, text_of, until, verdict
from revision_lab import apply, await_revision, blank_disk

IS_LATEST, IS_URGENT = "--latest" in sys.argv, "--time-sensitive" in sys.argv
SCAN = {"name": "scan", "policy": "latest" if IS_LATEST else "all", "urgency": "key"}
SCAN |= {"urgency": "time-sensitive", "expiry": "60s"} if IS_URGENT else {}
TOPICS = {"/notes": "finding", "/scans": "image" if CONTROL else "scan"}
nodes = [node.start() for node in lab.team(3)]
topics = [{"name": name, "type": kind} for name, kind in TOPICS.items()]
lander, rover, third = (Robot(node, place + 1, topics) for place, node in enumerate(nodes))
apply(lander.node, lambda file: file["type"].append(SCAN), *nodes)
for node in nodes:
    node.stop()
blank_disk(rover.node)
rover.node.start()
rover.start_bridge("--state", str(lab.FOLDER / "state"))
program = rover.program()
notes, scans = (program.publisher(name) for name in TOPICS)
until(lambda: notes.matched and scans.matched, 20) or verdict(False, f"no bridge: {rover.warnings()[-400:]}")
time.sleep(1)
for number in range(10):
    notes.write(number)
    scans.write(number)
    time.sleep(0.2)
lander.node.start()
third.node.start()
await_revision(1, rover.node)


def stored(topic: str) -> list[int]:
    if IS_LATEST and topic == "/scans":
        with rille.Client(lander.node.dir) as client:
            return [int(text_of(it.payload)) for it in client.scan("scan")]
    return list(map(int, lander.stored(TOPICS[topic], topic)))


def demand(condition, what: str) -> None:
    if not until(condition, 30):
        got = {topic: spans(stored(topic)) for topic in TOPICS}
        verdict(False, f"{what}: the lander has {got}; log: {rover.warnings()[-400:]!r}")


waited = [] if IS_URGENT else [9] if IS_LATEST else list(range(10))
demand(lambda: stored("/notes") == list(range(10)) and stored("/scans") == waited, "the first ten")
demand(lambda: scans.write(10) or time.sleep(0.5) or 10 in stored("/scans"), "a later scan")
need(lambda: rover.bridge.poll() is None, "the bridge runs on")
old = [number for number in stored("/scans") if number < 10]
verdict(old == ([] if IS_LATEST else waited), f"of the scans that waited, the lander ends with {spans(old)}")
