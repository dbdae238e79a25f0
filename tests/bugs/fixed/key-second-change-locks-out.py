"""A rover gets the new key first, and leaves. The rest end that change and begin another. They share a key with it, and never meet it.

With --control one of them has yet to begin the second change.
"""

import subprocess
import time

import lab
from field_lab import until
from roles_lab import CONTROL, line, team


def key(*words: object) -> None:
    subprocess.run([lab.RILLE, "key", *words], check=True, stdout=subprocess.DEVNULL)


nodes, home = team("voter", "voter", "voter"), lab.FOLDER / "team"
line(0, 1, 2, 0)
*base, rover = (node.start() for node in nodes)
time.sleep(4)
key("change", home)
key("change", rover.dir, "--to", home / "team.key")
line(0, 1)
for node in base:
    key("change", node.dir, "--to", home / "team.key")
for folder in (home, *(node.dir for node in base)):
    key("end", folder)
assert until(lambda: all(node.json("status")["peers"][1]["link"] == "down" for node in base), 60)
key("change", home)
for node in base[CONTROL:]:
    key("change", node.dir, "--to", home / "team.key")
time.sleep(5)
line(0, 1, 2, 0)
met = until(lambda: any(peer["link"] == "up" for peer in rover.json("status")["peers"]), 60, 1)
lab.verdict(met, f"met: {met}; {[node.json('status')['problems'] for node in nodes[1:]]}")
