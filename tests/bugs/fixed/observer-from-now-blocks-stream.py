"""An observer starts with `--from-now`, and is the only way between two voters.

Expected: it passes on the record that it declines. `--control` starts it without the option. Needs the Python client.
"""

import subprocess
import time

import rille

import lab
from field_lab import until
from roles_lab import CONTROL, line, team

nodes = team("voter", "observer", "voter")
line(0, 1, 2)
rover, base = (rille.Client(node.start().dir) for node in nodes[::2])
rover.write("finding", "old", b"v")
options = [] if CONTROL else ["--from-now"]
lab.started.append(subprocess.Popen([lab.RILLE, "node", nodes[1].dir, *options], stderr=subprocess.DEVNULL))
time.sleep(8)
rover.write("finding", "new", b"v")


def keys() -> list[str]:
    return [getattr(event, "key", "GAP") for event in base.subscribe("finding", follow=False)]


until(lambda: "new" in keys(), 15)
lab.verdict(keys() == ["old", "new"], f"the far voter has {keys()}")
