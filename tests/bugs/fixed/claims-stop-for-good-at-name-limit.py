"""Once task names have filled the budget, a claim of a new name gets `DiskFull`, "and other calls go on".

Three voters have 4 MiB each. n0 claims tasks until it gets `DiskFull`. Out of range it completes them, which is answered `Saved`, and it comes back.
Expected: the completions go through, and n1 can close the prefix.
--reboot: n0 stays in range and keeps its tasks. Its computer shows no serial numbers, and reboots. Expected: `my_tasks` answers.
--control: n0 completes them in range, and waits for each answer. With --reboot, only its process restarts.
--restart: after the wait, all three nodes are restarted and get another 40 s.
"""
# Variants: --reboot

import asyncio
import sys

import lab

REBOOT = "--reboot" in sys.argv
lab.own_mounts()

import rille

from claims_lab import CONTROL, give_up, need, say, team
from shim import Channel

channel = Channel(10_000_000)
channel.groups(range(3))
nodes = team(3, radio=channel, rate_bps=10_000_000, top='disk_budget = "4MiB"')
new_machine = lambda: lab.on_machine({"eth0": "02:00:00:00:00:01"}, {})
machine = new_machine() if REBOOT else []
for node in nodes:
    node.start(*machine if node is nodes[0] else [])
need(lambda: all(node.votes() for node in nodes), 40, "the nodes do not all vote")


async def for_each(items, call) -> None:
    async def work(items) -> None:
        for item in items:
            await call(item)

    items = iter(items)
    await asyncio.gather(*(work(items) for _ in range(50)), return_exceptions=True)


async def answers(call, seconds: float) -> bool:
    try:
        say(str(await call(timeout=seconds))[:80])
    except TimeoutError as error:
        say(error)
        return False
    return True


async def main() -> None:
    rover, lander, _ = (rille.AsyncClient(node.dir) for node in nodes)
    await for_each((f"day-1/{i:06}".ljust(242, "x") for i in range(9000)), rover.claim)
    held = [task.name for task in await rover.held()]
    if not 3000 < len(held) < 9000:
        give_up(f"{len(held)} tasks were granted")
    say(f"{len(held)} tasks were granted before DiskFull")
    if REBOOT:
        nodes[0].stop()
        nodes[0].start(*machine if CONTROL else new_machine())
    else:
        channel.groups(range(3) if CONTROL else [1, 2])
        await for_each(held, lambda task: rover.complete(task, wait=CONTROL))
        channel.groups(range(3))
    holds = await answers(rover.my_tasks, 70)
    if not holds and "--restart" in sys.argv:
        for node in nodes:
            node.stop()
            node.start()
        holds = await answers(rover.my_tasks, 40)
    if not REBOOT:
        holds &= await answers(
            lambda timeout: lander.close_tasks("day-1/", timeout=timeout), 30 if holds else 10
        )
    sizes = [f"{lab.log_bytes(node.dir) / 1e6:.1f} MB" for node in nodes]
    lab.verdict(holds, f"the logs have {sizes}, and n0 says {nodes[0].problems()}")


asyncio.run(main())
