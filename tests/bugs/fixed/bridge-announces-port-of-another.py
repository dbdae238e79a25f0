"""The bridge and the robot's programs may start in any order, and so at once.

Fast DDS can then get the port for messages that goes with the bridge's port for discovery. Here a socket holds it.
Expected: a subscriber gets the teammate's message. With --control the port is free.
"""

import socket
import time

from connectors_lab import CONTROL, DDS, robots, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
holder = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
holder.bind(("0.0.0.0", 0 if CONTROL else 7411 + 250 * lander.domain))
lander.start_bridge()
until(lambda: lander.log.read_text(), 10)
time.sleep(2)
heard = lander.program().subscriber("/n1/notes")
rover.put("finding", "/notes", "first")
verdict(until(lambda: heard.texts == ["first"], 30), f"{DDS}: the subscriber got {heard.texts}")
