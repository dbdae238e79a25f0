"""A node loses its log but not its files, and a program removes one before teammates have brought back its manifest.

The file then shows as lost. With --kept its origin still has it, and it comes again.
With --control the manifest is back first. Needs the Python client.
"""
# Variants: --kept

import sys
import time

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, line, team

KEPT = "--kept" in sys.argv
nodes = team(*["voter"] * (2 + KEPT), tables=type_table("file", "all", "key", "files = true"))
line(0, 1)
origin, rover = (rille.Client(node.start().dir) for node in nodes[:2])


def states(client: rille.Client) -> list[str]:
    return [file.State.Name(file.state) for file in client.transfers()]


(lab.FOLDER / "plan").write_text("north")
origin.send_file("file", lab.FOLDER / "plan")
assert until(lambda: origin.transfers()[0].recipients[0].state == rille.Transfer.STATE_WHOLE, 30)
nodes[1].kill()
nodes[1].wipe()
if not CONTROL:
    line()
nodes[1].start()
time.sleep(4 * CONTROL)
assert states(rover) == ["STATE_WHOLE"]
rover.remove_file("file", "plan")
line(0, 1)
assert until(lambda: states(rover), 30)
time.sleep(4)
left = [path.name for path in (nodes[1].dir / "files").iterdir()]
lab.verdict(states(rover) == ["STATE_REMOVED"] and not left, f"it is {states(rover)}, and files/ has {left}")
