"""While a node may lack a revision, "waits, subscriptions and `rille receive` wait" (revisions.md).

A revision has added a type for files. The rover gets a new disk, and its start script runs `rille receive` for that type while it is out of reach.
Expected: the command waits, and saves the plan once the teammates come. --control: only `log/` is lost, so the node knows the type.
"""

import subprocess
import time

import lab
from revision_lab import apply, await_revision, blank_disk

PLANS = {"name": "plans", "policy": "all", "urgency": "key", "files": True}

lander, rover, third = nodes = [node.start() for node in lab.team(3)]
apply(lander, lambda file: file["type"].append(PLANS), *nodes)
for node in nodes:
    node.stop()
rover.wipe() if lab.CONTROL else blank_disk(rover)
rover.start()
(into := lab.FOLDER / "into").mkdir()
words = [lab.RILLE, "receive", "plans", "plan", "--into", into, "-n", rover.dir]
lab.started.append(receive := subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
time.sleep(2)

lander.start(), third.start()
await_revision(1, rover)
(plan := lab.FOLDER / "plan").write_text("north tube")
lander.call("send", "plans", plan)
lab.until(lambda: receive.poll() is not None, 90)
receive.kill()
lab.verdict((into / "plan").exists(), f"`receive` exits with {receive.wait()} {receive.stderr.read()}")
