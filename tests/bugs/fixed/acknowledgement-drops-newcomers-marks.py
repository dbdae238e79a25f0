"""A named cursor repeats only what was not acknowledged (P3).

A program has read findings of a founder and of a newcomer. Its node's directory goes back to a backup from before the addition.
The program then acknowledges them, and again later if it is told to. The node meets the team, and the program starts again from its cursor.
--control: it acknowledges only after the meeting.
"""

import contextlib
import shutil
import subprocess

import rille

from record_lab import CONTROL, FOLDER, RILLE, Node, kind, team, until, verdict

radio, nodes = team(3, [kind("finding", "all", "mission-critical")])
lander, founder, _ = (node.start() for node in nodes)
radio.groups(nodes)
assert until(lambda: all(node.status()["recovered"] for node in nodes), 30)
lander.stop()
backup = shutil.copytree(lander.dir, FOLDER / "backups" / "lander", ignore=shutil.ignore_patterns("*.sock"))
lander.start()
assert founder.call("team", "change", "--add", "n3", "--into", founder.dir.parent).returncode == 0
nodes.append(newcomer := Node(founder.dir.parent / "n3", 3).start())
radio.groups(nodes)
for writer in founder, newcomer:
    rille.Client(writer.dir).write_batch([("finding", str(i), b"basalt") for i in range(10)])
client = rille.Client(lander.dir)


def has_all() -> bool:
    return len(list(client.subscribe("finding", follow=False))) == 20


assert until(has_all, 30)
findings = client.subscribe("finding", cursor="science", follow=False)
assert len(list(findings)) == 20

radio.groups(nodes[1:])
lander.stop()
shutil.rmtree(lander.dir)
shutil.copytree(backup, lander.dir)
subprocess.run([RILLE, "restored", lander.dir], capture_output=True, check=True)
lander.start()
is_acknowledged = False
if not CONTROL:
    with contextlib.suppress(rille.CatchingUp):
        client.acknowledge("science", findings.token())
        is_acknowledged = True
radio.groups(nodes)
assert until(has_all, 60)
if not is_acknowledged:
    client.acknowledge("science", findings.token())
again = [record.id.origin for record in client.subscribe("finding", cursor="science", follow=False)]
verdict(not again, f"{len(again)} acknowledged records came again, from {sorted(set(again))}")
