"""A relay is made a member while a file waits for a rover that is away. It never takes the file on, and the origin keeps it for ever.

With --control the former relay is restarted. Needs the Python client.
"""

import time

import rille

import lab
from field_lab import type_table
from roles_lab import CONTROL, line, team

nodes = team("voter", "relay", "member", tables=type_table("file", "all", "key", "files = true"))
line(0, 1)
origin, relay, _ = (rille.Client(node.start().dir) for node in nodes)
(lab.FOLDER / "orders").write_text("go north")
origin.send_file("file", lab.FOLDER / "orders")
time.sleep(5)
nodes[0].call("team", "change", "--set", "n1", "--role", "member").check_returncode()
time.sleep(5)
if CONTROL:
    nodes[1].kill()
    nodes[1].start()
(inbox := lab.FOLDER / "inbox").mkdir()
try:
    relay.receive_file("file", "orders", into=inbox, timeout=45)
except (rille.Error, TimeoutError) as error:
    lab.verdict(False, f"{error!r}\n" + "".join(node.call("transfers").stdout.decode() for node in nodes[:2]))
lab.verdict(True, "the new member has the file")
