"""Runs `work` of docs/guide/rover.md as printed. During the survey an operator revokes the task, and the rover then loses its team.

The guide says that only `claim_any` needs teammates, and answers within 3 s. So `work` must return.
With --control nobody revokes the task.
"""

import re
import threading
import time
from pathlib import Path

import rille

import lab
from lab import CONTROL, need, verdict

guide = {}
for code in re.findall(
    r"```python\n(.*?)```", (Path(lab.__file__).parents[3] / "docs/guide/rover.md").read_text(), re.S
):
    exec(code, guide)

lander, rover, other = nodes = [node.start() for node in lab.team(3)]
need(lambda: all(node.json("status").get("voting") for node in nodes), 90, "the nodes do not all vote")
client, surveyed = rille.Client(rover.dir), threading.Event()


def survey(site: str) -> bytes:
    if not CONTROL:
        need(
            lambda: lander.call("revoke", site, "--fence", client.held()[0].fence).returncode == 0,
            1,
            "no revocation",
        )
        need(lambda: client.claims()[0].state == "free", 90, "the rover has not heard of the revocation")
    lander.kill()
    other.kill()
    surveyed.set()
    return b"tile"


worker = threading.Thread(target=guide["work"], args=(client, ["day-1/site-1"], survey), daemon=True)
worker.start()
need(surveyed.is_set, 90, "the rover got no task")
since = time.monotonic()
worker.join(30)
verdict(
    not worker.is_alive(),
    f"work() {'still hangs' if worker.is_alive() else 'returned'} {time.monotonic() - since:.1f} s after the survey",
)
