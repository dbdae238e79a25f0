#!/usr/bin/env python3
"""The bridge outlasts its node's restarts, and bulk messages wait in it "while the node ... lacks the type or the role to write them" (ros2.md).

The rover's node runs for 5 s with a team file that lacks the type of /notes, and then with the right one. The bridge exits, so the notes
from then on are lost, and so are those of /maps, whose type was never left out.
--control: the node only restarts.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, until, verdict

TOPICS = {"/notes": "finding", "/maps": "map.fine"}
lander, rover = robots(2, [{"name": name, "type": kind} for name, kind in TOPICS.items()])
rover.start_bridge()
program, count = rover.program(), 0
publishers = [program.publisher(name) for name in TOPICS]
need(lambda: all(it.matched for it in publishers), "the publishers find the bridge")
time.sleep(1)
file = rover.node.dir / "team.toml"
text = file.read_text()


def publish():
    global count
    for count in range(count + 1, count + 11):
        [it.write(count) for it in publishers], time.sleep(0.5)


publish()
for name in "findings", "finding":
    rover.node.stop()
    file.write_text(text if CONTROL else text.replace('name = "finding"', f'name = "{name}"'))
    rover.node.start()
    publish()
stored = lambda: {name: list(map(int, lander.stored(kind, name))) for name, kind in TOPICS.items()}
holds = until(lambda: all(it == list(range(1, 31)) for it in stored().values()), 10)
got = {name: spans(it) for name, it in stored().items()}
verdict(
    holds,
    f"of 1-30 the lander has {got}; the bridge's status is {rover.bridge.poll()}; log: {rover.warnings()[-400:]!r}",
)
