"""A reboot's renewals fit on a disk that has less room than the `disk_budget`: "Endings and renewals take no more room" (limits.md).

Five voters have a budget of 1 GiB, but only 12 MiB of disk. n0, whose card has a serial number, claims 4,000 long names, and none is refused.
n4 is switched off, and n0's computer reboots three times. Expected: no commit fails, and `my_tasks` answers.
--no-budget: the same without the budget.
--control: only its process restarts.
"""

import asyncio
import subprocess
import sys

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, give_up, say, start, team
from shim import Channel

channel = Channel(20_000_000)
channel.groups(range(5))
top = 'disk_budget = "1GiB"' * ("--no-budget" not in sys.argv)
node, *others = nodes = team(5, radio=channel, rate_bps=20_000_000, top=top)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o size=12m disk "$0"; cp -a "$0.new"/. "$0"'
for each in nodes:
    subprocess.run(["sh", "-ec", script, each.dir], check=True)
    lab.mounts.append(each.dir)
CARD = {"block/mmcblk0/removable": "0", "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d"}
machine = lab.on_machine({}, CARD)
node.start(*machine)
start(others)


def failed() -> list[str]:
    return [each.name for each in nodes if "a commit failed" in each.log()]


async def main() -> None:
    rover, numbers = rille.AsyncClient(node.dir, patience=8), iter(range(4000))

    async def work() -> None:
        for number in numbers:
            await rover.claim(f"d/{number}".ljust(242, "x"), timeout=30)

    await asyncio.gather(*(work() for _ in range(100)))
    if failed():
        give_up("a commit has failed already")
    others[-1].stop()
    error = None
    for boots in range(1, 4):
        node.stop()
        node.start(*machine if CONTROL else lab.on_machine({}, CARD))
        try:
            say(boots, len(await rover.my_tasks(timeout=60)), "tasks")
        except (rille.NodeDown, TimeoutError) as it:
            error = str(it).split("rille.sock: ")[-1]
        if error or failed():
            break
    lab.verdict(
        not error and not failed(), f"after {boots} starts: {error}; commits have failed on {failed()}"
    )


asyncio.run(main())
