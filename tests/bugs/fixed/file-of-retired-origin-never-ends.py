"""A robot dies while it sends a file, and is retired.

Expected: the recipient's wait for the file ends, as it does when the robot has only lost its disk (--control). Needs the Python client.
"""

import os
import shutil

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, line, team

nodes = team("voter", "voter", "member", tables=type_table("file", "all", "key", "files = true"))
line(1, 0, 2)
recipient, _, sender = (rille.Client(node.start().dir) for node in nodes)
path = lab.FOLDER / "team" / "scan"
path.write_bytes(os.urandom(5_000_000))
sender.send_file("file", path)
assert until(lambda: any(file.bytes for file in recipient.transfers()), 30)
nodes[2].kill()
if CONTROL:
    nodes[2].wipe()
    shutil.rmtree(nodes[2].dir / "files")
    nodes[2].start()
else:
    assert nodes[0].call("retire", "n2", "--yes", "--force").returncode == 0
try:
    recipient.receive_file("file", "scan", into=lab.FOLDER, timeout=45)
except (rille.Invalid, TimeoutError) as error:
    listing = nodes[0].call("transfers").stdout.decode().splitlines()[-1]
    lab.verdict(isinstance(error, rille.Invalid), f"{type(error).__name__}: {listing}")
