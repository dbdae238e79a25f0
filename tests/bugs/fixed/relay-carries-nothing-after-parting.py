"""A relay leaves a writer ten seconds after a voter has, and meets that voter.

Expected: it brings the writer's record. `--control` has a member in the relay's place. Needs the Python client.
"""

import time

import rille

import lab
from field_lab import until
from roles_lab import CONTROL, line, team

nodes = team("voter", "member" if CONTROL else "relay", "voter")
line(0, 1, 2, 0)
rover, _, base = (rille.Client(node.start().dir) for node in nodes)
time.sleep(4)
line(0, 1)
time.sleep(6)
rover.write("finding", "k", b"v")
time.sleep(4)
line(1, 2)
records = until(lambda: list(base.subscribe("finding", follow=False)), 10)
lab.verdict(bool(records), f"the relay has brought {len(records or [])} of 1 records")
