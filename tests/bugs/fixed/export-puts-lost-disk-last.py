"""Only n1 has the last alerts of n2's lost disk. n0 loses its disk too, is refilled by n2, and then meets n1.

Its export must have the order of its replay. With --control, n0 keeps its disk.
"""

import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team, texts

radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="1h")])
reader, holder, writer = nodes


def write(*words: str, to) -> None:
    with rille.Client(writer.dir) as client:
        for word in words:
            assert client.wait_received(client.write("alert", "", word.encode()), to.name, timeout=60)


def replay() -> list[str]:
    with rille.Client(reader.dir) as client:
        return [text for text in texts(client.subscribe(["alert"])) if text != "gap"]


radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
write("first", to=reader)
writer.stop()
backup = writer.back_up()
writer.start()
radio.groups([holder, writer])
write("old-1", "old-2", to=holder)
writer.kill()
writer.restore(backup)
radio.groups([reader, writer])
writer.start()
write("new-1", "new-2", to=reader)
writer.kill()
writer.start()
write("new-3", to=reader)
if not CONTROL:
    reader.kill()
    reader.wipe()
    reader.start()
time.sleep(3)
radio.groups(nodes)
need(lambda: len(replay()) == 6, 60, "the old alerts did not come")
# A living record is saved within a second.
time.sleep(3)
replayed = replay()
reader.stop()
exported = [text for text in reader.export() if text != "gap"]
verdict(exported == replayed, f"the replay gave {replayed}, and the export {exported}")
