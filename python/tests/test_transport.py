"""Calls that share connections, are given up, or meet a frozen or restarted node."""

import asyncio
import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import LONG, Node

import rille
from rille._wire import Crowded, Wire

VALUES = "diagnostics"
# Around the size above which requests are announced and replies come in parts.
SIZES = [0, 100, 200_000, (256 << 10) - 60, 256 << 10, 600_000, 3 << 20]


def payload_of(number: int) -> bytes:
    return random.Random(number).randbytes(SIZES[number % len(SIZES)])


def keys_of(node: Node, kind: str) -> list[str]:
    node.client.write_batch([])
    return [it.key for it in node.client.subscribe(kind, follow=False) if isinstance(it, rille.Record)]


def test_tasks_that_share_a_client_each_get_their_own_answer(alone: Node) -> None:
    async def check(client: rille.AsyncClient, number: int) -> bool:
        await client.write(VALUES, str(number), payload_of(number))
        record = (await client.get(VALUES, str(number))).record
        return record is not None and record.payload == payload_of(number)

    async def check_all() -> list[bool]:
        async with rille.AsyncClient(alone.directory) as client:
            return await asyncio.gather(*(check(client, number) for number in range(70)))

    assert all(asyncio.run(asyncio.wait_for(check_all(), LONG)))


def test_threads_that_share_a_client_each_get_their_own_answer(alone: Node) -> None:
    def check(number: int) -> bool:
        alone.client.write(VALUES, str(number), payload_of(number))
        record = alone.client.get(VALUES, str(number)).record
        return record is not None and record.payload == payload_of(number)

    with ThreadPoolExecutor(20) as threads:
        assert all(threads.map(check, range(70)))


def test_writes_that_are_given_up_at_a_frozen_node_leave_the_connection_sound(alone: Node) -> None:
    async def give_up() -> None:
        async with rille.AsyncClient(alone.directory) as client:
            await client.status()
            alone.pause()
            sizes = [("large", 300_000)] + [("small", 100_000)] * 200
            writes = [asyncio.wait_for(client.write("image", key, bytes(size)), 0.2) for key, size in sizes]
            for outcome in await asyncio.gather(*writes, return_exceptions=True):
                assert isinstance(outcome, asyncio.TimeoutError)
            alone.resume()
            await client.write("image", "later", b"")

    asyncio.run(asyncio.wait_for(give_up(), LONG))
    keys = keys_of(alone, "image")
    assert keys.count("later") == 1 and "large" not in keys and keys.count("small") < 50


def sockets() -> int:
    return sum(path.is_socket() for path in Path("/proc/self/fd").iterdir())


def test_a_crowd_of_waiting_threads_takes_few_connections(stopped: list[Node]) -> None:
    stopped[0].start()
    client, before = stopped[0].client, sockets()
    receipt = client.write("finding", "k", b"")
    with ThreadPoolExecutor(200) as threads:
        waits = [threads.submit(client.wait_replicated, receipt, timeout=LONG) for _ in range(200)]
        time.sleep(0.5)
        taken = sockets() - before
        stopped[1].start()
        assert all(wait.result() for wait in waits) and taken < 50


def test_calls_that_time_out_keep_their_connection_and_get_no_stale_reply(
    alone: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    alone.client.write(VALUES, "new", b"new")
    alone.pause()
    monkeypatch.setattr("rille._wire.connect", None)
    for _ in range(20):
        with pytest.raises(TimeoutError):
            alone.client.claim("pit", timeout=0.001)
    alone.resume()
    assert (record := alone.client.get(VALUES, "new").record) and record.payload == b"new"


def test_a_frozen_node_for_which_too_many_connections_wait_is_not_down(alone: Node) -> None:
    alone.pause()
    with pytest.raises(Crowded):
        while True:
            Wire(alone.directory)
    threading.Timer(0.3, alone.resume).start()
    with rille.Client(alone.directory, patience=0) as client:
        client.write("finding", "k", b"")


def test_a_write_after_a_restart_that_the_event_loop_has_missed_succeeds(alone: Node) -> None:
    async def write() -> None:
        async with rille.AsyncClient(alone.directory, patience=0) as client:
            await client.status()
            alone.restart()
            await client.write("finding", "k", b"")

    asyncio.run(write())
    assert keys_of(alone, "finding") == ["k"]


def test_a_reader_that_does_not_wait_gets_the_largest_record(alone: Node) -> None:
    images, event, giant = alone.client.subscribe("image"), None, random.Random(1).randbytes(16 << 20)
    alone.client.write("image", "giant", giant)
    end = time.monotonic() + LONG
    while not event and time.monotonic() < end:
        with contextlib.suppress(TimeoutError):
            event = images.next(0)
    assert isinstance(event, rille.Record) and event.payload == giant


def test_a_subscription_goes_on_after_a_signal_has_cost_it_bytes(
    alone: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupted(wire: Wire) -> None:
        monkeypatch.undo()
        wire.socket.recv(5)
        raise KeyboardInterrupt

    findings = alone.client.subscribe("finding")
    alone.client.write("finding", "k", b"")
    monkeypatch.setattr(Wire, "receive", interrupted)
    with pytest.raises(KeyboardInterrupt):
        findings.next(LONG)
    assert isinstance(event := findings.next(LONG), rille.Record) and event.key == "k"
