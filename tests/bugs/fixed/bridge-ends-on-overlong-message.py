"""A teammate's record is longer than its message type allows, as when two robots' versions of a package differ.

It comes between two sound ones, on a topic of each kind. Expected: the log names the topics, the bridge runs on, and the subscribers get
the sound messages. With --control all three are sound.
"""

import struct
import time

import rille

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

KINDS = {"/finds": "finding", "/goal": "map.coarse", "/position": "pose"}
POINT = "geometry_msgs/msg/Point"
lander, rover = robots(2, [{"name": name, "type": kind, "message": POINT} for name, kind in KINDS.items()])
lander.start_bridge()
got = lander.spin(f"""
from geometry_msgs.msg import Point
for name in {list(KINDS)}:
    node.create_subscription(Point, "/n1" + name, lambda it, name=name: print(name, int(it.x)), 100)""")
client = rille.Client(rover.node.dir)


def send(x: int, more: bytes = b"") -> bool:
    """Says whether each topic has had such a message."""
    for name, kind in KINDS.items():
        client.write(kind, name, b"\0\1\0\0" + struct.pack("<3d", x, 0, 0) + more)
    time.sleep(0.5)
    return all(f"{name} {x}" in got for name in KINDS)


need(lambda: send(1), "sound messages arrive", 60)
is_named = lambda: all(f"dropped a message of /n1{name}" in lander.warnings() for name in KINDS)
is_told = until(lambda: send(2, b"" if CONTROL else bytes(8)) or is_named(), 20)
goes_on = until(lambda: send(3), 20)
verdict(
    is_told and goes_on,
    f"{DDS}: the subscribers got {sorted(set(got))}; the bridge logged {lander.warnings()!r}",
)
