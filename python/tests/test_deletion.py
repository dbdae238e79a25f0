"""Deleting keys."""

import pytest
from conftest import LONG, Node

import rille


def test_a_deletion_leaves_reads_and_is_a_gap_that_names_its_key(alone: Node) -> None:
    client = alone.client
    tiles = client.subscribe("map.coarse")
    client.write_batch(("map.coarse", key, b"tile") for key in "ab")
    assert all(isinstance(tiles.next(LONG), rille.Record) for _ in "ab")
    receipt = client.delete("map.coarse", "a")
    event = tiles.next(LONG)
    assert isinstance(event, rille.Deletion)
    assert isinstance(event, rille.Gap)
    assert (event.place, event.key, event.version) == receipt
    assert client.get("map.coarse", "a").record is None
    assert [record.key for record in client.scan("map.coarse", each_origin=True)] == ["b"]
    assert client.write("map.coarse", "a", b"again").version > receipt.version
    with pytest.raises(rille.Invalid, match="cannot be deleted"):
        client.delete("finding", "a")


def test_a_deletion_that_was_read_is_a_floor(alone: Node) -> None:
    alone.client.delete("map.coarse", "a")
    with rille.Client(alone.directory) as reader, rille.Client(alone.directory) as scanner:
        reader.get("map.coarse", "a")
        assert not list(scanner.scan("map.coarse"))
        assert reader.save_floors() == scanner.save_floors() == alone.client.save_floors() != b""


def test_a_deletion_is_handed_over_although_the_client_has_seen_a_later_value(alone: Node) -> None:
    alone.client.delete("map.coarse", "a")
    alone.client.write_batch([("map.coarse", "a", b"later"), ("map.coarse", "a", b"latest")])
    deletion, value = alone.client.subscribe("map.coarse", follow=False)
    assert isinstance(deletion, rille.Deletion)
    assert isinstance(value, rille.Record)
    assert value.payload == b"latest"


def test_no_origins_value_is_handed_over_below_a_deletion_that_the_client_has_seen(
    stopped: list[Node],
) -> None:
    lander, rover, _ = stopped
    lander.start()
    lander.client.write("map.coarse", "a", b"wrong")
    lander.kill()
    rover.start()
    rover.client.delete("map.coarse", "a")
    rover.kill()
    lander.start()
    with rille.Client(lander.directory) as mirror:
        mirror.restore_floors(rover.client.save_floors())
        assert not list(mirror.subscribe("map.coarse", follow=False))
        mirror.forget_floors("map.coarse")
        assert list(mirror.subscribe("map.coarse", follow=False))
