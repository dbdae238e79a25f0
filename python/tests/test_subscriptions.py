"""Subscriptions, blocking and with asyncio."""

import asyncio
import threading
import time
from collections.abc import Iterable
from itertools import islice

import pytest
from conftest import LONG, PAST_EXPIRY, Node, eventually

import rille


def keys(events: Iterable[rille.Record | rille.Gap | None]) -> list[str]:
    return [event.key if isinstance(event, rille.Record) else "gap" for event in events]


def write_findings(client: rille.Client, names: str) -> None:
    client.write_batch(("finding", name, b"x") for name in names)


def test_nothing_repeats_or_is_missed_across_restarts(alone: Node) -> None:
    findings = alone.client.subscribe("finding")
    write_findings(alone.client, "abc")
    assert keys(islice(findings, 2)) == list("ab")
    for names in ("de", "fg"):
        alone.restart()
        write_findings(alone.client, names)
    assert keys(findings.next(LONG) for _ in range(5)) == list("cdefg")
    with pytest.raises(TimeoutError):
        findings.next(timeout=0.3)
    write_findings(alone.client, "h")
    assert keys([findings.next(LONG)]) == ["h"]


def test_a_token_covers_just_what_was_handed_over(alone: Node) -> None:
    write_findings(alone.client, "abcd")
    with alone.client.subscribe("finding") as findings:
        assert keys(islice(findings, 1)) == ["a"]
        token = findings.token()
    alone.restart()
    assert keys(alone.client.subscribe("finding", token=token, follow=False)) == list("bcd")


def test_a_cursor_repeats_only_what_is_not_acknowledged(alone: Node) -> None:
    write_findings(alone.client, "abc")
    with alone.client.subscribe("finding", cursor="planner") as findings:
        findings.next(LONG)
        alone.client.acknowledge("planner", findings.token())
        findings.next(LONG)
    alone.restart()
    assert keys(alone.client.subscribe("finding", cursor="planner", follow=False)) == list("bc")
    alone.client.delete_cursor("planner")
    assert not alone.client.status().cursors


def test_now_keeps_its_place_across_a_restart(alone: Node) -> None:
    write_findings(alone.client, "a")
    findings = alone.client.subscribe("finding", now=True)
    alone.restart()
    write_findings(alone.client, "b")
    assert keys([findings.next(LONG)]) == ["b"]


def test_a_slow_subscriber_gets_a_gap_for_a_warning_and_nothing_for_a_pose(alone: Node) -> None:
    events = alone.client.subscribe(["pose", "warning"])
    alone.client.write_batch([("pose", "stale", b"x"), ("warning", "stale", b"x")])
    time.sleep(PAST_EXPIRY)
    alone.client.write("warning", "fresh", b"x")
    assert keys(events.next(LONG) for _ in range(2)) == ["gap", "fresh"]


def test_a_value_that_was_read_is_still_delivered_but_no_older_one(alone: Node) -> None:
    early = alone.client.subscribe("map.coarse")
    alone.client.write("map.coarse", "k", b"old")
    newest = alone.client.write("map.coarse", "k", b"new")
    for events in (early, alone.client.subscribe("map.coarse")):
        event = events.next(LONG)
        assert isinstance(event, rille.Record) and event.version == newest.version


def test_bad_starts_are_refused(alone: Node) -> None:
    with pytest.raises(rille.Invalid, match="nonsense"):
        alone.client.subscribe("nonsense")
    with pytest.raises(rille.Invalid, match="at least one type"):
        alone.client.subscribe([])
    with pytest.raises(rille.Invalid, match="not a token"):
        alone.client.subscribe("finding", token=alone.client.save_floors())
    with pytest.raises(rille.Invalid, match="just one"):
        alone.client.subscribe("finding", cursor="planner", now=True)


def test_closing_the_client_ends_a_reader_in_another_thread(alone: Node) -> None:
    findings = alone.client.subscribe("finding")
    threading.Timer(0.2, alone.client.close).start()
    assert findings.next(LONG) is None


def test_an_abandoned_subscription_leaves_no_thread(alone: Node) -> None:
    before = set(threading.enumerate())
    for name in "abcd":
        write_findings(alone.client, name)
        assert keys(islice(alone.client.subscribe("finding"), 1)) == ["a"]
    eventually(lambda: set(threading.enumerate()) <= before)


def test_asyncio_survives_cancellation_and_a_restart(alone: Node) -> None:
    async def scenario() -> None:
        async with rille.AsyncClient(alone.directory) as client:
            findings = await client.subscribe("finding")
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(findings.next(), 0.1)
            await asyncio.gather(*(client.write("finding", key, b"x") for key in "ab"))
            await asyncio.to_thread(alone.restart)
            await client.write_batch([("finding", "c", b"x"), ("map.coarse", "tile", b"x")])
            assert sorted(keys([await findings.next(LONG) for _ in range(3)])) == list("abc")
            assert keys([record async for record in client.scan("map.coarse")]) == ["tile"]
            reader = asyncio.create_task(findings.next(LONG))
            await asyncio.sleep(0.1)
        assert await reader is None

    asyncio.run(scenario())
