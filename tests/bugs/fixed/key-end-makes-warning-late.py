"""A rover is lost during a change of the key, and is retired. Just after `rille key end` on one node, its neighbour's warning is late.

With --control the rover got the new key first. Needs the Python client.
"""

import subprocess
import time

import rille

import lab
from field_lab import type_table
from roles_lab import CONTROL, line, team


def key(*words: object) -> None:
    subprocess.run([lab.RILLE, "key", *words], check=True, stdout=subprocess.DEVNULL)


nodes = team(
    "voter", "voter", "voter", tables=type_table("warning", "all", "time-sensitive", 'expiry = "30s"')
)
line(0, 1, 2, 0)
writer, reader, _ = (rille.Client(node.start().dir) for node in nodes)
warnings, home = reader.subscribe(["warning"]), lab.FOLDER / "team"
time.sleep(4)
key("change", home)
for node in nodes[: 2 + CONTROL]:
    key("change", node.dir, "--to", home / "team.key")
time.sleep(3)
nodes[2].kill()
nodes[0].call("retire", "n2", "--yes", "--force").check_returncode()
time.sleep(8)
key("end", nodes[1].dir)
began = time.monotonic()
writer.write("warning", "k", b"x")
warnings.next(20)
took = time.monotonic() - began
lab.verdict(took < 0.5, f"the warning took {took:.2f} s")
