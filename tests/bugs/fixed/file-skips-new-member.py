"""An observer is made a member, and then sleeps. A small file that is sent meanwhile counts as delivered, and never reaches it.

With --control it is a member from the start. Needs the Python client.
"""

import time

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, line, team

nodes = team(
    "voter",
    "voter",
    "member" if CONTROL else "observer",
    tables=type_table("file", "all", "key", "files = true"),
)
line(0, 1, 2, 0)
origin, _, member = (rille.Client(node.start().dir) for node in nodes)
if not CONTROL:
    nodes[0].call("team", "change", "--set", "n2", "--role", "member").check_returncode()
assert until(lambda: nodes[0].json("status")["peers"][1]["role"] == "member", 30)
time.sleep(10)
nodes[2].kill()
(lab.FOLDER / "orders").write_text("go north")
origin.send_file("file", lab.FOLDER / "orders")
time.sleep(5)
said = nodes[0].call("transfers", "--json").stdout.decode()
nodes[2].start()
(inbox := lab.FOLDER / "inbox").mkdir()
try:
    member.receive_file("file", "orders", into=inbox, timeout=30)
except (rille.Error, TimeoutError) as error:
    lab.verdict(False, f"the member: {error!r}\nthe origin: {said}")
lab.verdict(True, "the member has the file")
