"""Of two writes that have not seen each other, the later loses, as its writer missed a disk fault. Every node must report it.

A third node, which writes only poses, has a clock that is an hour ahead. --control: it is right.
"""

import json
import time

from values_lab import CONTROL, Team, need, until, verdict

team = Team(["base", "rover", "drone"])
team.nodes[2].clock = 0 if CONTROL else 3600
base, rover, drone = team.start()
for _ in range(10):
    for node in (drone, base):
        node.client().write("pose", node.name, b"here")
    time.sleep(0.1)
time.sleep(1)
team.groups([base, drone])
base.kill()
base.wipe()
base.start()
need(lambda: base.client().get("map.coarse", "k").in_step, 20, "base did not catch up")
time.sleep(6)
base.client().write("map.coarse", "k", b"earlier")
time.sleep(2)
rover.client().write("map.coarse", "k", b"later")
team.join()


def ends() -> list[tuple]:
    values = [json.loads(node.call("get", "map.coarse", "k", "--json").stdout or "{}") for node in team.nodes]
    return [(value.get("text"), value.get("conflict", {}).get("text")) for value in values]


verdict(bool(until(lambda: ends() == [("earlier", "later")] * 3, 15)), f"the nodes end with {ends()}")
