"""Writing and reading."""

import contextlib
import os
import random
import sys
import threading
import time
from pathlib import Path
from typing import Any

import pytest
from conftest import LONG, PAST_EXPIRY, Node, eventually

import rille


def payload(client: rille.Client, kind: str, key: str) -> bytes | None:
    record = client.get(kind, key).record
    return record.payload if record else None


def test_a_value_reaches_teammates_and_a_later_write_beats_it(team: list[Node]) -> None:
    lander, rover = team[0].client, team[1].client
    assert lander.wait_replicated(lander.write("map.coarse", "é 1", b"first"), timeout=LONG)
    eventually(lambda: payload(rover, "map.coarse", "é 1") == b"first")
    rover.write("map.coarse", "é 1", b"second")
    eventually(lambda: payload(lander, "map.coarse", "é 1") == b"second")
    each = lander.get_each_origin("map.coarse", "é 1").records
    assert [(record.id.origin, record.payload) for record in each] == [
        ("lander", b"first"),
        ("rover-1", b"second"),
    ]


def test_a_writer_waits_for_a_named_node(team: list[Node]) -> None:
    lander, rover = team[0].client, team[1].client
    receipt = lander.write("map.coarse", "route", b"north")
    assert lander.wait_received(receipt, "rover-1", timeout=LONG)
    assert payload(rover, "map.coarse", "route") == b"north"

    def wait_for_stranger() -> None:
        # A node that has just started cannot yet know that the team has added nobody.
        with contextlib.suppress(rille.CatchingUp):
            lander.wait_received(receipt, "nobody")
            pytest.fail("the wait was answered")

    with pytest.raises(rille.Invalid, match="rover-1"):
        eventually(wait_for_stranger)


def test_a_scan_of_more_keys_than_one_request_has_floors_for(alone: Node) -> None:
    keys = [f"b/{index:05}" for index in range(3000)]
    alone.client.write_batch(("map.coarse", key, b"x") for key in ["a", *keys, "c"])
    assert [record.key for record in alone.client.scan("map.coarse", "b/")] == keys


def test_a_batch_of_several_types_gets_its_receipts_in_order(alone: Node) -> None:
    kinds = ["finding", "finding", "map.coarse", "map.coarse", "finding"]
    receipts = alone.client.write_batch((kind, str(index), b"x") for index, kind in enumerate(kinds))
    assert alone.client.save_floors() != rille.Client(alone.directory).save_floors()
    stored = [
        event for event in alone.client.subscribe(set(kinds), follow=False) if isinstance(event, rille.Record)
    ]
    assert receipts == [record[:3] for record in sorted(stored, key=lambda record: record.key)]


def test_a_batch_keeps_each_payload_and_key_whatever_its_size(alone: Node) -> None:
    sizes = [0, 1, 127, 128, 16_383, 16_384, 3 << 20]
    records = [("finding", "é" * (size % 3), random.Random(size).randbytes(size)) for size in sizes]
    assert alone.client.write_batch([]) == []
    alone.client.write_batch(records)
    for record in records:
        alone.client.write(*record)
    stored = [
        event for event in alone.client.subscribe("finding", follow=False) if isinstance(event, rille.Record)
    ]
    assert [("finding", record.key, record.payload) for record in stored] == 2 * records


def test_the_largest_record_passes_and_a_larger_one_is_refused(alone: Node) -> None:
    largest = os.urandom(16 << 20)
    alone.client.write("diagnostics", "dump", largest)
    assert payload(alone.client, "diagnostics", "dump") == largest
    for extra in (1, 2 << 20):
        with pytest.raises(rille.TooLarge):
            alone.client.write("diagnostics", "dump", largest + bytes(extra))


def test_refusals_name_their_cause_and_change_nothing(alone: Node) -> None:
    with pytest.raises(rille.Invalid, match="nonsense"):
        alone.client.write_batch([("map.coarse", "k", b"x"), ("nonsense", "k", b"x")])
    assert payload(alone.client, "map.coarse", "k") is None
    with pytest.raises(rille.OverRate):
        for _ in range(1000):
            alone.client.write_batch([("warning", "k", b"x")] * 50)


def test_an_expired_value_is_not_returned(alone: Node) -> None:
    receipt = alone.client.write("pose", "lander", b"here")
    assert not alone.client.wait_replicated(receipt, timeout=LONG)
    time.sleep(PAST_EXPIRY)
    assert payload(alone.client, "pose", "lander") is None


def test_silence_is_unknown_and_a_record_that_no_node_knows_is_lost(team: list[Node]) -> None:
    lander = team[0].client
    receipt = lander.write("finding", "k", b"x")
    assert lander.confirm(receipt, "rover-1", timeout=LONG) is rille.Confirmation.RECEIVED
    made_up = receipt._replace(id=receipt.id._replace(boot=receipt.id.boot ^ 1))
    assert lander.confirm(made_up, timeout=LONG) is rille.Confirmation.LOST
    team[1].pause()
    warning = lander.write("warning", "k", b"stop")
    answer = lander.confirm(warning, "rover-1", timeout=LONG)
    assert answer is rille.Confirmation.UNKNOWN and not answer
    assert lander.wait_received(warning, "rover-1", timeout=LONG) is None
    team[1].resume()


def test_a_value_ages_while_its_write_waits_for_a_frozen_node(alone: Node) -> None:
    alone.pause()
    threading.Timer(PAST_EXPIRY, alone.resume).start()
    alone.client.write("pose", "lander", b"long ago")
    assert payload(alone.client, "pose", "lander") is None
    alone.client.write("pose", "lander", b"now")
    assert payload(alone.client, "pose", "lander") == b"now"


def test_a_wait_without_teammates_times_out(alone: Node) -> None:
    with pytest.raises(TimeoutError):
        alone.client.wait_replicated(alone.client.write("finding", "k", b"x"), timeout=0.2)


def test_an_absent_node_is_down_and_a_write_waits_for_it(stopped: list[Node]) -> None:
    node = stopped[0]
    with rille.Client(node.directory, patience=0) as hasty, pytest.raises(rille.NodeDown, match="lander"):
        hasty.write("finding", "k", b"never")
    starter = threading.Timer(0.3, node.start)
    starter.start()
    assert node.client.write("finding", "k", b"x").id.origin == "lander"
    starter.join()


def test_a_write_of_unknown_outcome_is_not_repeated(alone: Node) -> None:
    alone.pause()
    restarter = threading.Timer(1, alone.restart)
    restarter.start()
    with pytest.raises(rille.OutcomeUnknown):
        alone.client.write("finding", "k", b"x")
    restarter.join()
    assert list(alone.client.subscribe("finding", follow=False)) == []


def test_stored_floors_keep_an_old_disk_from_answering(alone: Node) -> None:
    alone.client.write("map.coarse", "k", b"old")
    with alone.rolled_back_afterwards():
        lost = alone.client.write("map.coarse", "k", b"lost")
    with rille.Client(alone.directory) as successor:
        successor.restore_floors(alone.client.save_floors())
        with pytest.raises(rille.CatchingUp):
            successor.get("map.coarse", "k")
        with pytest.raises(rille.CatchingUp):
            list(successor.scan("map.coarse"))
        assert successor.write("map.coarse", "k", b"new").version > lost.version


def test_a_directory_too_deep_for_a_socket_address(stopped: list[Node], tmp_path: Path) -> None:
    node = Node(stopped[0].directory.rename(tmp_path / ("50% deep #é " * 10)))
    try:
        node.start()
        assert node.client.status().node == "lander"
    finally:
        node.kill()


def test_a_payload_is_any_buffer_and_nothing_else(alone: Node) -> None:
    for buffer in (bytearray(b"ab"), memoryview(b"abc")[:2]):
        alone.client.write("map.coarse", "k", buffer)
        assert payload(alone.client, "map.coarse", "k") == b"ab"
    wrong: list[Any] = [("k", None), ("k", "text"), ("k", 5), (None, b"x"), (7, b"x")]
    for key, value in wrong:
        with pytest.raises(TypeError, match="a key is a str, and a payload is bytes"):
            alone.client.write("map.coarse", key, value)
    assert [record.payload for record in alone.client.scan("map.coarse")] == [b"ab"]


def test_none_is_not_taken_for_the_empty_key(alone: Node) -> None:
    alone.client.write("map.coarse", "", b"x")
    missing: Any = None
    for call in (alone.client.delete, alone.client.get, alone.client.get_each_origin):
        with pytest.raises(TypeError, match="a key is a str"):
            call("map.coarse", missing)
    assert payload(alone.client, "map.coarse", "") == b"x"


def test_a_timeout_of_any_length_waits(team: list[Node]) -> None:
    for timeout in (1e12, sys.maxsize):
        assert team[0].client.wait_replicated(team[0].client.write("finding", "k", b"x"), timeout=timeout)


def test_a_scan_says_whether_it_is_in_step_even_if_it_finds_nothing(stopped: list[Node]) -> None:
    lander, rover, _ = stopped
    lander.start()
    lander.client.write("map.coarse", "a", b"x")
    scan = lander.client.scan("map.coarse")
    assert (len(list(scan)), scan.in_step) == (1, False)
    rover.start()
    eventually(lambda: lander.client.get("map.coarse", "a").in_step)
    for prefix, count in [("a", 1), ("b", 0)]:
        scan = lander.client.scan("map.coarse", prefix)
        assert (len(list(scan)), scan.in_step) == (count, True)


def test_a_read_says_with_whom_it_was_level_and_how_long_ago(stopped: list[Node]) -> None:
    lander, rover, _ = stopped
    lander.start()
    lander.client.write("map.coarse", "a", b"x")
    assert lander.client.get("map.coarse", "a").level_with == {}
    rover.start()
    eventually(lambda: lander.client.get("map.coarse", "a").level_with)
    rover.kill()
    time.sleep(1)
    scan = lander.client.scan("map.coarse")
    assert len(list(scan)) == 1
    value, values = lander.client.get("map.coarse", "a"), lander.client.get_each_origin("map.coarse", "a")
    for level_with in (value.level_with, values.level_with, scan.level_with):
        assert list(level_with) == ["rover-1"] and 1 <= level_with["rover-1"] < 120
    record, in_step = value
    assert record and in_step


def test_status_shows_what_waits_on_a_teammate(team: list[Node]) -> None:
    team[2].kill()
    team[1].client.write("finding", "k", b"ice")
    eventually(lambda: team[0].client.status().peers[0].waiting.mission_critical > 0)
