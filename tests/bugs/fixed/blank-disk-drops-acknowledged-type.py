"""A program has processed a record of a type that a revision has added. Its node gets a blank disk, and starts out of range.

The program then acknowledges its token. Once that has succeeded, the cursor must not give the record again.
With --control, the directory keeps its revision.
"""

import contextlib

import rille

from lab import CONTROL, FOLDER, need, verdict
from record_lab import kind, team, texts

TYPES = ["finding", "sample"]

radio, nodes = team(3, [kind("finding", "all", "key")])
victim, writer, _ = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
edit = FOLDER / "edit.toml"
edit.write_text(f"{writer.call('team', 'show').stdout.decode()}\n{kind('sample', 'all', 'key')}")
writer.call("team", "apply", edit, "--timeout=60s")
need(lambda: all(node.status().get("revision") == 1 for node in nodes), 60, "the revision was not taken up")

program, teammate = rille.Client(victim.dir), rille.Client(writer.dir)
teammate.write("sample", "", b"old")
with program.subscribe(TYPES, cursor="c") as events:
    events.next(60)
    token = events.token()


def acknowledges() -> bool:
    with contextlib.suppress(rille.CatchingUp):
        program.acknowledge("c", token)
        return True
    return False


radio.groups(nodes[1:])
victim.kill()
victim.wipe()
if not CONTROL:
    (victim.dir / "revision.toml").unlink()
victim.start()
is_done = acknowledges()
radio.groups(nodes)
need(lambda: victim.status().get("revision") == 1, 60, "the revision did not come back")
need(lambda: is_done or acknowledges(), 60, "the token was never acknowledged")
teammate.wait_received(teammate.write("sample", "", b"new"), victim.name, timeout=60)
got = texts(program.subscribe(TYPES, cursor="c"))
verdict(
    got == ["new"],
    f"the acknowledgement {'succeeded' if is_done else 'was put off'}, and the cursor gave {got}",
)
