"""Model-written. A node that has heard that a value is superseded never takes it, though the successor is lost. It says `in_step`.

The rover's time-sensitive value "hatch" is confirmed by the lander, while the base is away. The rover rewrites it unheard.
The base then overhears one later value of the rover, which loses its disk. All meet, and the base and the rover give no value for
"hatch", while the lander does. With `--control` the base overhears nothing. `--asleep` only switches the rover off.
With `--both` the lander overhears that value too.
"""

# Variants: --asleep, --both

import contextlib
import sys
import time

import rille

from lab import CONTROL, need, until, verdict
from record_lab import kind, team

radio, nodes = team(3, [kind("state", "latest", "time-sensitive", expiry="1h")])
rover, lander, base = nodes
hearers = [] if CONTROL else [base, lander] if "--both" in sys.argv else [base]


def read(node, key: str):
    with contextlib.suppress(rille.CatchingUp), rille.Client(node.dir) as client:
        value = client.get("state", key)
        return value.record and value.record.payload.decode(), value.in_step
    return None, False


radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
with rille.Client(rover.dir) as client:
    radio.groups([rover, lander])
    receipt = client.write("state", "hatch", b"open")
    need(lambda: client.wait_replicated(receipt, timeout=30), 1, "no confirmation")
    radio.groups()
    time.sleep(2)
    client.write("state", "hatch", b"shut")
    time.sleep(3)
    # The rover is at the edge of the range, and does not hear the base ask for what it has missed.
    radio.set([], one_way=[(rover, node) for node in hearers])
    client.write("state", "mast", b"up")
need(lambda: CONTROL or read(base, "mast")[0], 20, "the base did not hear the last value")
rover.kill()
need(lambda: not read(base, "hatch")[0], 0, "the base has heard too much")
radio.groups(nodes)
awake = [lander, base]
if "--asleep" not in sys.argv:
    rover.wipe()
    awake.append(rover.start())
holds = until(lambda: all(read(node, "hatch")[0] for node in awake), 40, 1)
verdict(holds, f"the confirmed value, and in_step: { {node.name: read(node, 'hatch') for node in awake} }")
