"""Voters on small disks, which the names of tasks fill. Needs root."""

import asyncio
import os
import subprocess
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator

import rille

import lab
from claims_lab import Node, say, team
from shim import Channel

lab.own_mounts()


def fast_team(size: int, top: str = "") -> tuple[Channel, list[Node]]:
    """Nodes that hear each other on 20 Mbit/s. They are not started."""
    channel = Channel(20_000_000)
    channel.groups(range(size))
    return channel, team(size, radio=channel, rate_bps=20_000_000, top=top)


def give_disks(size: str, *nodes: Node) -> None:
    """Moves each node's directory to a file system of its own."""
    script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o "size=$1" disk "$0"; cp -a "$0.new"/. "$0"'
    for node in nodes:
        subprocess.run(["sh", "-ec", script, node.dir, size], check=True)
        lab.mounts.append(node.dir)


def boot_with_card() -> list:
    """Put before a command, this shows it a new boot of a computer whose card has a serial number."""
    card = {"block/mmcblk0/removable": "0", "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d"}
    return lab.on_machine({}, card)


def names(count: int, length: int = 242) -> Iterator[str]:
    return (f"d/{number}".ljust(length, "x") for number in range(count))


async def for_each(tasks: Iterable[str], call: Callable[..., Awaitable], timeout: float = 30) -> set[str]:
    """Makes the calls on a hundred workers, each of which ends at its first error. Returns the kinds of those."""
    left = iter(tasks)

    async def work() -> None:
        for task in left:
            await call(task, timeout=timeout)

    ends = await asyncio.gather(*(work() for _ in range(100)), return_exceptions=True)
    return {type(end).__name__ for end in ends if end}


async def answers(rover: rille.AsyncClient, seconds: float) -> bool:
    """Whether `my_tasks` has an answer in that time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            await rover.my_tasks(timeout=10)
            return True
        except (rille.NodeDown, TimeoutError) as error:
            say(str(error).split("rille.sock: ")[-1][:120])
    return False


def with_failed_commits(nodes: list[Node]) -> list[str]:
    return [node.name for node in nodes if "a commit failed" in node.log()]


def demand_answers(nodes: list[Node], tasks: int, has_answered: bool) -> None:
    """The verdict: the holder has answered, and no commit has failed."""
    free, failed = [os.statvfs(node.dir).f_bavail * 4 for node in nodes], with_failed_commits(nodes)
    lab.verdict(
        has_answered and not failed,
        f"{tasks} tasks; answers: {has_answered}; commits have failed on {failed}; free KiB: {free}",
    )
