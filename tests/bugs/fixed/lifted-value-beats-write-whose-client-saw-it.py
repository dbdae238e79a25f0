"""A write must beat a value that its client had seen, whatever the clocks.

A subscriber on the rover gets the base's value, whose clock is a minute ahead. The rover's disk is replaced. The subscriber gets the
drone's value too, and its client writes the key. --control: the drone writes nothing.
"""

import time

from values_lab import CONTROL, Team, until, verdict

team = Team(["base", "rover", "drone"])
team.nodes[0].clock = 60
base, rover, drone = team.start()
app = rover.client()
events = app.subscribe("map.coarse")
team.groups([base, rover])
base.client().write("map.coarse", "k", b"base's")
assert events.next(20).payload == b"base's"
team.groups()
rover.kill()
rover.wipe()
rover.start()
team.groups([rover, drone])
time.sleep(4)
if not CONTROL:
    drone.client().write("map.coarse", "k", b"drone's")
    assert events.next(20).payload == b"drone's"
assert app.wait_replicated(app.write("map.coarse", "k", b"merged"), timeout=20)
team.join()
time.sleep(5)
ends = lambda: [node.value("map.coarse", "k") for node in team.nodes]  # noqa: E731
verdict(bool(until(lambda: ends() == [b"merged"] * 3, 8)), f"the nodes end with {ends()}")
