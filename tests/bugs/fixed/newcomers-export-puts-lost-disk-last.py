"""One disk fault: n2 is restored, and only n1 has the last alerts of its lost disk. A node is added, is filled by n2, and then meets n1.

Its export must have the order of its replay. The known issue takes a second lost disk.
With --control, the newcomer meets n1 from the start. This script is model-written.
"""

import time

import rille

from lab import CONTROL, need, verdict
from record_lab import Node, kind, team, texts

radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="1h")])
base, holder, writer = nodes


def write(*words: str, to) -> None:
    with rille.Client(writer.dir) as client:
        for word in words:
            assert client.wait_received(client.write("alert", "", word.encode()), to.name, timeout=60)


def replay() -> list[str]:
    with rille.Client(newcomer.dir) as client:
        return [text for text in texts(client.subscribe(["alert"])) if text != "gap"]


radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 90, "the nodes do not all vote")
assert (
    base.call(
        "team",
        "change",
        "--add",
        "n3",
        "--role",
        "member",
        "--into",
        base.dir.parent.parent / "new",
        "--timeout",
        "60s",
    ).returncode
    == 0
)
newcomer = Node(base.dir.parent.parent / "new" / "n3", 3)
time.sleep(3)
write("first", to=base)
writer.stop()
backup = writer.back_up()
writer.start()
radio.groups([holder, writer])
write("old-1", "old-2", to=holder)
writer.kill()
writer.restore(backup)
radio.groups([base, writer])
writer.start()
write("new-1", "new-2", to=base)
writer.kill()
writer.start()
write("new-3", to=base)
radio.groups([holder, newcomer] if CONTROL else [base, writer, newcomer])
newcomer.start()
time.sleep(4)
radio.groups([*nodes, newcomer])
need(lambda: len(replay()) == 6, 90, "the old alerts did not come")
time.sleep(3)
replayed = replay()
newcomer.stop()
exported = [text for text in newcomer.export() if text != "gap"]
verdict(exported == replayed, f"the replay gave {replayed}, and the export {exported}")
