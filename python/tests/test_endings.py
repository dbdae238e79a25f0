"""Scans and replays that end with success are complete, and clients free what they open."""

import asyncio
import gc
import shutil
from pathlib import Path

import pytest
from conftest import LONG, Node, eventually

import rille
from rille import rille_pb2 as proto
from rille._blocking_transport import BlockingTransport
from rille._wire import Broken

TILES = "map.coarse"
KEYS = [f"{number:04}" for number in range(2500)]


def test_a_scan_goes_on_after_an_error(alone: Node) -> None:
    alone.client.write_batch((TILES, key, b"x") for key in KEYS)
    with rille.Client(alone.directory, patience=0) as client:
        scan, keys = client.scan(TILES), []
        keys.append(next(scan).key)
        alone.kill()
        with pytest.raises(rille.NodeDown):
            keys.extend(record.key for record in scan)
        alone.start()
        assert keys + [record.key for record in scan] == KEYS


def test_a_scan_goes_on_after_a_cancelled_wait(alone: Node) -> None:
    async def scan_all() -> list[str]:
        async with rille.AsyncClient(alone.directory) as client:
            scan = client.scan(TILES)
            alone.pause()
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(anext(scan), 0.1)
            alone.resume()
            return [record.key async for record in scan]

    alone.client.write_batch((TILES, key, b"x") for key in KEYS)
    assert asyncio.run(scan_all()) == KEYS


@pytest.mark.parametrize("each_origin", [False, True])
def test_a_scan_hands_over_nothing_below_what_its_client_has_seen(alone: Node, each_origin: bool) -> None:
    client = alone.client
    client.write_batch((TILES, key, b"old") for key in "abcd")
    scan = client.scan(TILES, each_origin=each_origin)
    next(scan)
    client.write(TILES, "b", b"new")
    client.delete(TILES, "c")
    assert [(record.key, record.payload) for record in scan] == [("b", b"new"), ("d", b"old")]


def test_a_replay_gives_a_key_whose_newer_value_its_client_has_seen_meanwhile(alone: Node) -> None:
    alone.client.write_batch((TILES, key, b"old") for key in "abc")
    replay = iter(alone.client.subscribe(TILES, follow=False))
    next(replay)
    alone.client.write(TILES, "c", b"new")
    assert [event.payload for event in replay if isinstance(event, rille.Record)] == [b"old", b"new"]


def test_a_subscription_presents_a_bounded_share_of_the_floors_of_all_its_types(alone: Node) -> None:
    kinds = ["map.coarse", "map.medium", "map.fine", "pose"] * 15
    floors = [
        proto.Floor(kind=kind, key=key.rjust(200), origin=origin, version=1)
        for kind in set(kinds)
        for key in KEYS[:1024]
        for origin in ("rover-1", "rover-2")
    ]
    alone.client.restore_floors(b"RF1" + proto.Floors(floors=floors).SerializeToString())
    assert not list(alone.client.subscribe(kinds, follow=False))


def test_closing_a_client_leaves_the_outcome_of_its_write_unknown(alone: Node) -> None:
    async def close_while_writing(is_cancelled: bool) -> None:
        client = rille.AsyncClient(alone.directory)
        await client.status()
        alone.pause()
        writing = asyncio.create_task(client.write("finding", "k", b"x"))
        await asyncio.sleep(0.1)
        if is_cancelled:
            writing.cancel()
        await client.close()
        alone.resume()
        with pytest.raises(asyncio.CancelledError if is_cancelled else rille.OutcomeUnknown):
            await writing

    for is_cancelled in (False, True):
        asyncio.run(close_while_writing(is_cancelled))


def test_an_abandoned_asyncio_subscription_frees_its_connection(alone: Node) -> None:
    def sockets() -> int:
        return sum(path.is_socket() for path in Path("/proc/self/fd").iterdir())

    async def abandon() -> None:
        async with rille.AsyncClient(alone.directory) as client:
            await client.write("finding", "k", b"x")
            before = sockets()
            for _ in range(20):
                async for _ in await client.subscribe("finding"):
                    break
            gc.collect()
            await asyncio.to_thread(eventually, lambda: sockets() <= before)

    asyncio.run(abandon())


def test_a_read_that_has_lost_its_turn_is_repeated_without_patience(
    alone: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lose_turn(transport: BlockingTransport, *_: object) -> bytes:
        monkeypatch.undo()
        await transport.sleep(1)
        raise Broken("the client stopped reading")

    with rille.Client(alone.directory, patience=0) as client:
        monkeypatch.setattr(BlockingTransport, "call", lose_turn)
        assert client.get(TILES, "k").record is None


@pytest.mark.parametrize("name", ["api", "api.sock", "deep " * 30 + "/api"])
def test_a_client_finds_a_socket_that_comes_later(alone: Node, tmp_path: Path, name: str) -> None:
    path = tmp_path / name
    with rille.Client(path, patience=0) as client:
        with pytest.raises(rille.NodeDown):
            client.status()
        path.parent.mkdir(exist_ok=True)
        path.symlink_to(alone.directory / "rille.sock")
        assert client.status().node == "lander"


def test_a_client_finds_a_deep_directory_that_has_been_put_back(stopped: list[Node], tmp_path: Path) -> None:
    stopped[0] = node = Node(stopped[0].directory.rename(tmp_path / ("deep " * 30)))
    node.start()
    findings = node.client.subscribe("finding")
    node.kill()
    backup = node.directory.rename(tmp_path / "backup")
    shutil.copytree(backup, node.directory, ignore=shutil.ignore_patterns("*.sock"))
    node.start()
    node.client.write("finding", "k", b"x")
    assert isinstance(findings.next(LONG), rille.Record)


def test_a_write_that_has_been_overtaken_is_sent_again(alone: Node, monkeypatch: pytest.MonkeyPatch) -> None:
    alone.client.write(TILES, "a", b"first")
    times = iter([1, 1, 1, 1, 1, 1])
    monkeypatch.setattr("rille._connection.now_us", lambda: next(times))
    receipt = alone.client.write(TILES, "a", b"second")
    assert alone.client.delete(TILES, "a").version > receipt.version
    assert not list(times)


def test_a_replay_ends_with_every_key_while_its_client_rewrites_them(alone: Node) -> None:
    alone.client.write_batch((TILES, key, b"old") for key in "abc")
    keys: list[str] = []
    for event in alone.client.subscribe(TILES, follow=False):
        assert isinstance(event, rille.Record) and len(keys) < 10
        keys.append(event.key)
        alone.client.write_batch((TILES, key, b"new") for key in "abc")
    assert set(keys) == set("abc")


def test_a_scan_that_a_lost_value_stops_goes_on_once_its_floor_is_forgotten(alone: Node) -> None:
    last = alone.client.write_batch((TILES, key, b"x") for key in "abc")[-1]
    lost = proto.Floor(kind=TILES, key="b", origin="rover-1", version=last.version + 1)
    alone.client.restore_floors(b"RF1" + proto.Floors(floors=[lost]).SerializeToString())
    scan = alone.client.scan(TILES)
    with pytest.raises(rille.CatchingUp, match=r'"b".*write the key again or forget its floor'):
        next(scan)
    alone.client.forget_floors(TILES, "b")
    assert [record.key for record in scan] == list("abc")
