"""A reader must get a key's new value, on a node whose disk is sound.

The base's clock is an hour ahead until its computer is replaced. It then deletes a key, and the rover writes it again.
--control: its clock was right.
"""

import time

import rille

from values_lab import CONTROL, Team, drain, need, verdict

team = Team(["base", "rover", "drone"])
team.nodes[0].clock = 0 if CONTROL else 3600
base, rover, drone = team.start()


def put(node, payload):
    with node.client() as client:
        client.write("map.coarse", "k", payload) if payload else client.delete("map.coarse", "k")
    need(lambda: all(it.value("map.coarse", "k") == payload for it in team.nodes), 20, f"no {payload}")


put(base, b"plan")
put(rover, b"reply")
app = drone.client()
with app.subscribe("map.coarse") as subscription:
    drain(subscription)
    token = subscription.token()
app.get("map.coarse", "k")
floors = app.save_floors()
team.groups([rover, drone])
base.kill()
base.wipe()
base.clock = 0
base.start()
base.client().delete("map.coarse", "k")
team.join()
need(lambda: rover.value("map.coarse", "k") is None, 20, "the deletion did not spread")
put(rover, b"new")
time.sleep(3)
try:
    read = app.get("map.coarse", "k").record.payload
except rille.CatchingUp as error:
    read = repr(error)
resumed = drone.client()
resumed.restore_floors(floors)
events = [getattr(it, "payload", "deleted") for it in drain(resumed.subscribe("map.coarse", token=token), 3)]
verdict(read == b"new" and b"new" in events, f"get gave {read}; the subscription gave {events}")
