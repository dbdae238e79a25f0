"""From ros2.md: "`rille delete` withdraws it", and at a restart a publisher's "history is not written again".

A latched map is deleted on the lander, and both nodes have the deletion. The rover's bridge restarts; nobody publishes.
Expected: the map stays deleted. With --move the bridge runs on, and another publisher of the topic leaves.
With --control nothing happens after the deletion.
"""
# Variants: --move

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

MOVE = "--move" in sys.argv
lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
has = lambda robot, key: robot.node.call("get", "map.coarse", key).returncode == 0
program, key = rover.program(), "/map#1" if MOVE else "/map"
if MOVE:
    other = program.publisher("/map", latched=True, depth=1)
    other.write("other")
    need(lambda: has(lander, "/map"), "the other map arrives")
program.publisher("/map", latched=True, depth=1).write("bad")
need(lambda: has(lander, key), "the map arrives")
assert lander.node.call("delete", "map.coarse", key).returncode == 0
need(lambda: not has(lander, key) and not has(rover, key), "the deletion arrives")
if not CONTROL and MOVE:
    other.close()
    time.sleep(3)  # The topic has no message any more, and must still be there.
elif not CONTROL:
    rover.stop_bridge(), rover.start_bridge()
late = lander.program().subscriber("/n1/map", latched=True)
need(lambda: late.matched, "discovery")
until(lambda: "bad" in late.texts, 7)
verdict(
    "bad" not in late.texts,
    f"{DDS}: after the deletion of 'bad', a new subscriber got {late.texts}; the node has {lander.stored('map.coarse', '/map')}",
)
