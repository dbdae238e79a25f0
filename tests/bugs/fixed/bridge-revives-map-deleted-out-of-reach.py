"""A deletion removes every origin's earlier values, and they do not come back from a sleeper (reference/api.md). Model-written.

The lander has lost its log and deleted the old maps, while a rover and a scout were away. The rover then publishes a wrong map. The scout gets it,
they part, and an operator on the scout deletes it. The rover meets the lander, and then all meet. Expected: the map stays deleted.
--control: the lander only restarts.
"""

import time

from connectors_lab import CONTROL, lab, need, robots, until, verdict

lander, rover, third, scout = robots(4, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
rover.start_bridge("--state", str(lab.FOLDER / "state"))
maps = rover.program().publisher("/map", latched=True, depth=1)
maps.write("old")
need(
    lambda: lander.stored("map.coarse", "/map") == third.stored("map.coarse", "/map") == ["old"], "a map", 90
)
rover.node.stop(), scout.node.stop(), lander.node.stop()
CONTROL or lander.node.wipe()
lander.node.start()
need(lambda: lander.node.call("get", "map.coarse", "/map").returncode == 0, "the lander is refilled", 90)
assert lander.node.call("delete", "map.coarse", "--prefix", "/map", "--replicated").returncode == 0
lander.node.stop(), third.node.stop(), rover.node.start(), scout.node.start()
time.sleep(2)
maps.write("wrong")
need(lambda: scout.stored("map.coarse", "/map") == ["wrong"], "the scout has the wrong map", 90)
rover.node.stop()
time.sleep(2)
assert scout.node.call("delete", "map.coarse", "/map").returncode == 0
scout.node.stop(), rover.node.start(), lander.node.start(), third.node.start()
need(lambda: CONTROL or "an earlier deletion hides" in rover.warnings(), "the bridge tells of the map", 90)
time.sleep(10)
scout.node.start()
time.sleep(10)


def left() -> list:
    return [robot.stored("map.coarse", "/map") for robot in (lander, rover, scout)]


holds = until(lambda: not any(left()), 90)
said = scout.node.call("get", "map.coarse", "/map").stderr.decode()
verdict(
    holds,
    f"the lander, the rover and the scout have {left()}; get says {said!r}; log: {rover.warnings()[-300:]!r}",
)
