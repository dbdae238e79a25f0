"""A want that has given a deletion never gives a surviving value of the same version from an earlier node of the team file.

Versions tie whenever a key's last one is ahead of both clocks. `--control` has the earlier node delete.
"""

import subprocess
import sys

import rille

from lab import RILLE, started, team, verdict

writer, deleter = nodes = team(2)[:: -1 if "--control" in sys.argv else 1]
w, d = (rille.Client(node.start().dir) for node in nodes)
w.wait_replicated(w.write("map.coarse", "k", b"old"))
for node in nodes:
    node.kill()


def start_slow(node) -> None:
    node.process = subprocess.Popen(
        [RILLE, "node", node.dir, "--clock-offset=-40s"], stderr=subprocess.DEVNULL
    )
    started.append(node.process)


start_slow(writer)
write = w.write("map.coarse", "k", b"new")
writer.kill()
start_slow(deleter)
with rille.Client(deleter.dir).want("map.coarse", "k") as values:
    values.next(5)
    deletion = d.delete("map.coarse", "k")
    values.next(5)
    start_slow(writer)
    try:
        got = values.next(7).payload
    except TimeoutError:
        got = None
held = getattr(rille.Client(deleter.dir).get("map.coarse", "k").record, "payload", None)
verdict(
    got == held, f"deletion {deletion.version}, write {write.version}: the want gives {got}, and get {held}"
)
