"""While its rounds wait for room, a node saves completions into that last room, goes down, and does not start again.

Three voters have budgets of 4 MiB. n0 holds 300 tasks. Another program keeps its disk full, and it reboots until status says that claims
wait. Its program then completes its tasks with `wait=False`.
Expected: each is saved or gets `DiskFull`, and the node starts: "Endings and renewals ... take no lasting room" (limits.md).
--control: it completes none.
"""

import contextlib
import subprocess
import threading
import time

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, start, team

CARD = {"block/mmcblk0/removable": "0", "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d"}
node, *others = team(3, rate_bps=20_000_000, top='disk_budget = "4MiB"')
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o size=24m disk "$0"; cp -a "$0.new"/. "$0"'
subprocess.run(["sh", "-ec", script, node.dir], check=True)
lab.mounts.append(node.dir)
node.start(*lab.on_machine({}, CARD))
start(others)
rover, tasks = rille.Client(node.dir, patience=3), [f"t{i}".ljust(200, "x") for i in range(300)]
for task in tasks:
    rover.claim(task, timeout=20)


def keep_full() -> None:
    with open(node.dir / "stray", "ab", buffering=0) as file:
        while True:
            with contextlib.suppress(OSError):
                while file.write(bytes(65536)):
                    pass
            time.sleep(0.01)


def reboot() -> None:
    node.stop()
    node.start(*lab.on_machine({}, CARD))
    time.sleep(2.5)


threading.Thread(target=keep_full, daemon=True).start()
for _ in range(20):
    reboot()
    if "Claims wait" in str(node.problems()) or "a commit failed" in node.log():
        break
else:
    lab.verdict(True, "its rounds never had to wait")
saved = 0
with contextlib.suppress(rille.Error, TimeoutError):
    for task in [] if CONTROL else tasks:
        rover.complete(task, wait=False, timeout=2)
        saved += 1
reboot()
is_up = bool(node.status())
lab.verdict(is_up, f"{saved} completions were saved; the node is up after a reboot: {is_up}")
