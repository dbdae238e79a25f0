"""A control loop takes what has arrived, and never waits."""

import asyncio
import contextlib
import inspect
from typing import Any

import pytest
from conftest import LONG, Node

import rille


async def done(result: Any) -> Any:  # noqa: ANN401
    return await result if inspect.isawaitable(result) else result


@pytest.mark.parametrize("kind", [rille.Client, rille.AsyncClient])
def test_a_reader_that_does_not_wait_gets_many_messages_in_a_turn(alone: Node, kind: type) -> None:
    async def poll() -> list[str]:
        client, keys = kind(alone.directory), []
        findings = await done(client.subscribe("finding"))
        for number in range(40):
            await done(client.write("finding", str(number), b""))
            await asyncio.sleep(0.02)
        for _ in range(5):
            await asyncio.sleep(1)
            with contextlib.suppress(TimeoutError):
                while True:
                    keys.append((await done(findings.next(0))).key)
        await done(findings.close())
        await done(client.close())
        return keys

    assert asyncio.run(poll()) == [str(number) for number in range(40)]


def test_a_message_that_comes_as_a_wait_ends_is_followed_by_the_next(alone: Node) -> None:
    async def poll() -> list[str]:
        keys: list[str] = []
        async with (
            rille.AsyncClient(alone.directory) as client,
            await client.subscribe("finding") as findings,
        ):
            while len(keys) < 100:
                alone.client.write("finding", str(count := len(keys)), b"")
                while len(keys) == count:
                    with contextlib.suppress(TimeoutError):
                        keys.append((await done(findings.next(0))).key)
        return keys

    assert asyncio.run(asyncio.wait_for(poll(), LONG)) == [str(number) for number in range(100)]
