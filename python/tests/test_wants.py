"""Wants, through both clients and the commands."""

import asyncio
import json
import random
import subprocess

import pytest
from conftest import BINARY, LONG, Node, eventually

import rille

KIND = "map.coarse"


def tile(number: int) -> bytes:
    return random.Random(number).randbytes(20_000)


def pile_up(node: Node) -> None:
    """Writes tiles that take the radio over two minutes."""
    for first in (0, 500):
        node.client.write_batch((KIND, f"3/{number}", tile(number)) for number in range(first, first + 500))


def command(node: Node, *arguments: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(
        [BINARY, *arguments, "-n", node.directory], capture_output=True, timeout=LONG, check=False
    )


def test_wanted_tiles_pass_the_backlog_and_status_shows_who_wants_them(team: list[Node]) -> None:
    lander, rover, other = team
    pile_up(lander)
    assert rover.client.fetch(KIND, "3/900", timeout=LONG).payload == tile(900)
    assert command(rover, "get", KIND, "3/901", "--fetch", "--raw").stdout == tile(901)
    printed = command(rover, "want", KIND, "3/902", "3/903", "--count", "2", "--json").stdout
    assert {json.loads(line)["key"] for line in printed.splitlines()} == {"3/902", "3/903"}
    assert rover.client.get(KIND, "3/899").record is None

    with rover.client.want(KIND, ["3/910"], prefix="3/999") as values:
        assert {getattr(values.next(LONG), "key", None) for _ in range(2)} == {"3/910", "3/999"}
        shown = [{"node": "rover-1", "type": KIND, "keys": ["3/910"], "prefixes": ["3/999"]}]
        eventually(lambda: json.loads(command(other, "status", "--json").stdout)["wants"] == shown)
        assert b"wanted   by rover-1, of map.coarse: 3/910, 3/999*" in command(other, "status").stdout
        lander.client.delete(KIND, "3/910")
        assert isinstance(values.next(LONG), rille.Deletion)
    eventually(lambda: not other.client.status().wants)


def test_a_want_outlasts_a_restart_and_repeats_nothing(team: list[Node]) -> None:
    lander, rover, _ = team
    pile_up(lander)

    async def follow() -> None:
        async with rille.AsyncClient(rover.directory) as client, await client.want(KIND, "3/900") as values:
            first = await values.next(LONG)
            assert isinstance(first, rille.Record)
            rover.restart()
            lander.client.write(KIND, "3/900", b"newer")
            second = await values.next(LONG)
            assert isinstance(second, rille.Record) and second.payload == b"newer"
            assert await client.fetch(KIND, "3/900", newer_than=first.version) == second

    asyncio.run(follow())


def test_a_want_gives_nothing_below_the_clients_floors(alone: Node) -> None:
    alone.client.write(KIND, "3/4", b"old")
    with alone.rolled_back_afterwards():
        alone.client.write(KIND, "3/4", b"lost")
    with pytest.raises(TimeoutError):
        alone.client.fetch(KIND, "3/4", timeout=0.5)


def test_mistakes_and_timeouts_leave_no_want(alone: Node) -> None:
    with pytest.raises(rille.Invalid, match="cannot be wanted"):
        alone.client.fetch("finding", "a")
    with pytest.raises(rille.Invalid, match="a key or a prefix"):
        alone.client.want(KIND)
    with pytest.raises(rille.OverRate, match="256 keys"):
        alone.client.want(KIND, map(str, range(257)))
    with pytest.raises(TypeError, match="a key is a str, not int"):
        alone.client.want(KIND, [3])  # type: ignore[list-item]
    with pytest.raises(TimeoutError):
        alone.client.fetch(KIND, "absent", timeout=0.1)
    assert command(alone, "get", KIND, "absent", "--fetch", "--timeout", "100ms").returncode == 4
    assert command(alone, "get", KIND, "absent", "--timeout", "100ms").returncode == 2
    assert command(alone, "want", KIND, "absent", "--for", "100ms").returncode == 0
    assert command(alone, "want", KIND, "absent", "--for", "100ms", "--count", "1").returncode == 4
    assert b"cannot be wanted" in command(alone, "want", "pose", "--prefix", "").stderr
    eventually(lambda: not alone.client.status().wants)
