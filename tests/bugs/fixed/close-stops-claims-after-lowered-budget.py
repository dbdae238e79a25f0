"""A team whose task names exceed a new `disk_budget` can close a finished prefix, as `DiskFull` advises, and its calls go on.

Three voters have 8,000 names of 242 bytes. They are restarted with a budget of 4 MiB, and one closes the first 500 tasks, which are completed.
Expected: `my_tasks` answers afterwards, as it did before.
--control: the budget is 16 MiB.
"""

import asyncio

import rille

import lab
from claims_lab import CONTROL, give_up, need, say, start, team
from shim import Channel

channel = Channel(20_000_000)
channel.groups(range(3))
nodes = team(3, radio=channel, rate_bps=20_000_000)
start(nodes)
budget = f'\nformat = 1\ndisk_budget = "{16 if CONTROL else 4}MiB"\n'


async def main() -> None:
    rover, lander, _ = (rille.AsyncClient(node.dir) for node in nodes)
    numbers = iter(range(8000))

    async def work() -> None:
        for number in numbers:
            task = f"day-{number // 500}/{number}".ljust(242, "x")
            if not await rover.claim(task) or number < 500 and not await rover.complete(task):
                give_up(f"{task} was refused")

    await asyncio.gather(*(work() for _ in range(100)))
    await asyncio.sleep(2)
    for node in nodes:
        node.stop()
        node.edit(lambda text: text.replace("\nformat = 1\n", budget))
        node.start()
    need(lambda: all(node.votes() for node in nodes), 30, "the nodes do not all vote again")
    await asyncio.sleep(5)
    say("before the close:", await lander.my_tasks(timeout=20))
    try:
        say("the close:", await lander.close_tasks("day-0/", timeout=20))
        holds, answer = True, f"{len(await rover.my_tasks(timeout=70))} tasks"
    except TimeoutError as error:
        holds, answer = False, error
    lab.verdict(
        holds,
        f"after it: {answer}. The logs have {[f'{lab.log_bytes(node.dir) / 1e6:.1f} MB' for node in nodes]}",
    )


asyncio.run(main())
