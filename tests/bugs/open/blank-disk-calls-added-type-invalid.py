"""A revision adds a type, and n0 has a subscription to it. n0 then gets a blank disk, and starts out of range.

The subscription must go on once n0 has met the team. `Invalid` would say that the call can never work.
With --control, the directory keeps its revision.
"""

import rille

from lab import CONTROL, FOLDER, need, verdict
from record_lab import kind, team

radio, nodes = team(3, [kind("finding", "all", "key")])
victim, writer, _ = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
edit = FOLDER / "edit.toml"
edit.write_text(f"{writer.call('team', 'show').stdout.decode()}\n{kind('sample', 'all', 'key')}")
writer.call("team", "apply", edit, "--timeout=60s")
need(lambda: all(node.status().get("revision") == 1 for node in nodes), 60, "the revision was not taken up")

samples = rille.Client(victim.dir).subscribe(["sample"])
radio.groups(nodes[1:])
victim.kill()
victim.wipe()
if not CONTROL:
    (victim.dir / "revision.toml").unlink()
victim.start()
rille.Client(writer.dir).write("sample", "", b"basalt")
try:
    try:
        samples.next(2)
    except TimeoutError:
        radio.groups(nodes)
    verdict(samples.next(60).payload == b"basalt", "the subscription went on")
except rille.Invalid as error:
    verdict(False, f"the subscription ended with Invalid: {error}")
