"""n1 holds a task, and loses its disk. `held()` may say that it is catching up, but its first list must have the task.

With --control, n1 keeps its disk.
"""

import contextlib
import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team

radio, nodes = team(5, [kind("finding", "all", "key")])
holder = nodes[1]
radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
client = rille.Client(holder.dir)
need(lambda: client.claim("site", timeout=60), 1, "the task was not granted")


def held() -> dict | None:
    with contextlib.suppress(rille.CatchingUp):
        return {"tasks": [task.name for task in client.held()]}
    return None


holder.kill()
if not CONTROL:
    holder.wipe()
holder.start()
first = need(held, 60, "held() never answered")["tasks"]
since = time.monotonic()
need(lambda: held() == {"tasks": ["site"]}, 20, "the task was never listed")
verdict(
    first == ["site"], f"the first list was {first}, and the task came {time.monotonic() - since:.1f} s later"
)
