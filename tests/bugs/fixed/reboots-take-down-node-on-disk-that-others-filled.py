"""A node whose disk another program has filled stays up across reboots: "Endings and renewals take no more room" (limits.md).

Three voters have disks of 64 MiB. n0, whose card has a serial number, holds 2,000 tasks with names of 20 bytes. A stray file then
fills its disk, and its computer reboots 10 times. Nobody writes, claims or ends anything.
Expected: no commit fails, and `my_tasks` answers.
--teammates: the stray files are on the other two, which never restart.
--control: only its process restarts.
"""

# Variants: --teammates

import asyncio
import subprocess
import sys

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, say, start, team

node, *others = nodes = team(3, rate_bps=20_000_000)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o size=64m disk "$0"; cp -a "$0.new"/. "$0"'
for each in nodes:
    subprocess.run(["sh", "-ec", script, each.dir], check=True)
    lab.mounts.append(each.dir)
CARD = {"block/mmcblk0/removable": "0", "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d"}
machine = lab.on_machine({}, CARD)
node.start(*machine)
start(others)


async def main() -> None:
    rover, numbers = rille.AsyncClient(node.dir, patience=8), iter(range(2000))

    async def work() -> None:
        for number in numbers:
            await rover.claim(f"d/{number}".ljust(20, "x"), timeout=30)

    await asyncio.gather(*(work() for _ in range(100)))
    for each in others if "--teammates" in sys.argv else [node]:
        subprocess.run(["cp", "/dev/zero", each.dir / "stray"], capture_output=True)
    error = None
    for boots in range(1, 11):
        node.stop()
        node.start(*machine if CONTROL else lab.on_machine({}, CARD))
        try:
            say(boots, len(await rover.my_tasks(timeout=30)), "tasks")
        except (rille.NodeDown, TimeoutError) as it:
            error = str(it).split("rille.sock: ")[-1]
            break
    failed = [each.name for each in nodes if "a commit failed" in each.log()]
    lab.verdict(not error and not failed, f"after {boots} starts: {error}; commits have failed on {failed}")


asyncio.run(main())
