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


def test_a_deleted_prefix_is_told_once_and_takes_the_place_of_the_floors_under_it(alone: Node) -> None:
    client = alone.client
    client.write_batch(("map.coarse", key, b"tile") for key in ["a/1", "a/2", "a/3", "b"])
    client.delete("map.coarse", "a/3")
    tiles, want = client.subscribe("map.coarse", now=True), client.want("map.coarse", "a/1")
    assert isinstance(want.next(LONG), rille.Record)
    scan = iter(client.scan("map.coarse"))
    assert next(scan).key == "a/1"
    receipt = client.delete_prefix("map.coarse", "a/")
    assert [record.key for record in scan] == ["b"]
    for event in (tiles.next(LONG), want.next(LONG)):
        assert isinstance(event, rille.Deletion)
        assert (event.is_prefix, event.key, event.version) == (True, "a/", receipt.version)
        assert event.removes("a/7", 1)
        assert not event.removes("a/7", receipt.version)
    with rille.Client(alone.directory) as scanner:
        assert [record.key for record in scanner.scan("map.coarse")] == ["b"]
        assert scanner.save_floors() == client.save_floors()
    with pytest.raises(rille.TooLarge, match="100 bytes"):
        client.delete_prefix("map.coarse", "a" * 101)


def test_no_value_is_handed_over_below_a_deleted_prefix_that_the_client_has_seen(stopped: list[Node]) -> None:
    lander, rover, _ = stopped
    lander.start()
    lander.client.write("map.coarse", "a/1", b"wrong")
    lander.kill()
    rover.start()
    receipt = rover.client.delete_prefix("map.coarse", "a/")
    floors = rover.client.save_floors()
    rover.kill()
    lander.start()
    with rille.Client(lander.directory) as client:
        client.restore_floors(floors)
        assert client.get("map.coarse", "a/1").record is None
        assert not list(client.scan("map.coarse"))
        assert not list(client.subscribe("map.coarse", follow=False))
        assert client.write("map.coarse", "a/1", b"right").version > receipt.version
        client.forget_floors("map.coarse", "a")
        assert client.save_floors() == rille.Client(lander.directory).save_floors()
