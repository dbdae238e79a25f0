"""A deletion takes the values below it from reads and scans, reaches subscribers, and is for good."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .. import team
from ..history import Finding, History, Write, answered
from ..record import Event

_NOTICE = 16.0
"""The documents' "within seconds", or 10 s without an answer, with time for lost frames."""
_STATUS_GAP = 2.0
"""An application that runs notes its node's status more often than this."""


def check(history: History) -> Iterator[Finding]:
    asked = {(call["node"], call["key"], call.get("is_prefix")) for call in history.all["delete"]}
    for event in history.all["deletion"]:
        if (event["id"][1], event["key"], event.get("is_prefix")) not in asked:
            yield Finding("deletion", f"{event['node']} got a deletion of {event['key']!r} that nobody made")
    yield from _versions(history)
    yield from _stragglers(history)
    yield from _reads(history)
    yield from _ends(history)


def _versions(history: History) -> Iterator[Finding]:
    """A deletion beats each value that its node holds, and the node's next write beats the deletion."""
    notes: defaultdict[str, list[Write]] = defaultdict(list)
    for write in history.writes.values():
        if write.kind == team.NOTE and write.saved:
            notes[write.key].append(write)
    for call in history.all["delete"]:
        if (version := call.get("answer", {}).get("version")) is None:
            continue
        history.counts["deleted prefixes" if call.get("is_prefix") else "deleted keys"] += 1
        node = call["node"]
        what = f"the deletion of {call['key']!r} by {node} at {call['t']:.3f}"
        for write in (write for key in history.keys_under(call) for write in notes[key]):
            assert write.saved
            had = write.saved if write.origin == node else write.first_handed_to.get(node, math.inf)
            if history.lost_disk(node, min(write.called, call["t"]), max(write.saved, answered(call))):
                continue
            if had < call["t"] and version <= write.version:
                yield Finding("deletion", f"{what} does not beat {write}, which that node had")
            elif write.origin == node and answered(call) < write.called and write.version <= version:
                yield Finding("deletion", f"{what} beats the later {write}")


def _stragglers(history: History) -> Iterator[Finding]:
    """No subscription gives a value that one of its deletions has removed."""
    told: defaultdict[tuple[str, str], dict[str, int]] = defaultdict(dict)
    for event in history.events:
        if "subscriber" not in event:
            continue
        floors = told[event["node"], event["subscriber"]]
        if event["what"] == "subscribe":
            floors.clear()
        elif event["what"] == "deletion":
            floors |= {key: max(floors.get(key, 0), event["version"]) for key in history.keys_under(event)}
        elif event["what"] == "delivery" and event["id"][0] == team.NOTE:
            write = history.writes.get(event["name"])
            if write and event["version"] < floors.get(write.key, 0):
                who = f"subscriber {event['subscriber']} of {event['node']} at {event['t']:.3f}"
                yield Finding("deletion", f"{who} got {write} after its deletion")


def _reads(history: History) -> Iterator[Finding]:
    """Once a node has told of a deletion, it shows no lower value until it loses its disk.

    Nor do its neighbours for long, unless they say that they are not in step.
    """
    told: defaultdict[tuple[str, str], list[tuple[float, float, int]]] = defaultdict(list)
    for call in history.all["delete"]:
        if "version" in call.get("answer", {}):
            for key in history.keys_under(call):
                told[call["node"], key].append((call["t"], answered(call), call["answer"]["version"]))
    made = {
        tuple(call["answer"]["id"]): call["t"]
        for call in history.all["delete"]
        if "id" in call.get("answer", {})
    }
    for event in history.all["deletion"]:
        for key in history.keys_under(event):
            told[event["node"], key].append((made.get(tuple(event["id"]), 0.0), event["t"], event["version"]))
    statuses: defaultdict[str, list[Event]] = defaultdict(list)
    for status in history.all["status"]:
        statuses[status["node"]].append(status)
    for call in history.all["read"]:
        if call["kind"] != team.NOTE or "values" not in call.get("answer", {}):
            continue
        node = call["node"]
        versions = [
            version
            for since, t, version in told[node, call["key"]]
            if t < call["t"] and not history.lost_disk(node, since - history.clock_error, answered(call))
        ]
        history.counts["reads of deleted keys"] += bool(versions)
        for value in call["answer"]["values"]:
            if value["version"] < max(versions, default=0):
                write = history.writes.get(value["name"])
                yield Finding("deletion", f"{node} at {call['t']:.3f} read the deleted {write}")
        for peer in history.survivors if call["answer"]["in_step"] and not history.is_busy else []:
            old = [
                version
                for since, t, version in told[peer, call["key"]]
                if t + _NOTICE < call["t"] and not history.lost_disk(peer, since, answered(call))
            ]
            if (
                old
                and node in history.readers
                and all(
                    _has_heard(statuses[one], other, call["t"]) for one, other in [(node, peer), (peer, node)]
                )
            ):
                history.counts["reads in step beside a deletion"] += 1
                if any(value["version"] < max(old) for value in call["answer"]["values"]):
                    what = f"{node} at {call['t']:.3f} read {call['key']!r} as in step"
                    yield Finding(
                        "in step", f"{what}, after {_NOTICE} s beside {peer}, which has its deletion"
                    )


def _has_heard(statuses: list[Event], peer: str, until: float) -> bool:
    """Whether one boot of a node has run, with its link to `peer` up, for `_NOTICE` before `until`."""
    recent = [each for each in statuses if until - _NOTICE <= each["t"] <= until]
    times = [until - _NOTICE, *(each["t"] for each in recent), until]
    return all(later - earlier < _STATUS_GAP for earlier, later in pairwise(times)) and all(
        peer in each.get("up", []) and each["boot"] == recent[0]["boot"] for each in recent
    )


def _ends(history: History) -> Iterator[Finding]:
    lasting: defaultdict[str, int] = defaultdict(int)
    """For each key, the highest deletion on a survivor's disk that has not been lost since."""
    told: defaultdict[tuple[object, ...], set[str]] = defaultdict(set)
    for event in history.all["deletion"]:
        told[tuple(event["id"])].add(event["node"])
    for call in history.all["delete"]:
        if "version" in call.get("answer", {}):
            holders = {call["node"]} | told[tuple(call["answer"]["id"])]
            if any(node in history.survivors and not history.lost_disk(node, call["t"]) for node in holders):
                history.counts["deletions that must last"] += 1
                for key in history.keys_under(call):
                    lasting[key] = max(lasting[key], call["answer"]["version"])
    pictures = {each["node"]: each["values"] for each in history.all["picture"] if each["kind"] == team.NOTE}
    for node in pictures.keys() & set(history.survivors):
        for value in pictures[node]:
            if (write := history.writes.get(value["name"])) and value["version"] < lasting[write.key]:
                yield Finding("deletion", f"{node} ends with the deleted {write}", pending=True)
    yield from _subscribers(history, lasting)


def _subscribers(history: History, lasting: dict[str, int]) -> Iterator[Finding]:
    """A subscriber that got a value which is now deleted is told so, unless the key has a value again."""
    highest: defaultdict[tuple[str, str, str], int] = defaultdict(int)
    for event in history.all["deletion"] + history.all["delivery"]:
        if event["id"][0] == team.NOTE and event["node"] in history.survivors:
            write = history.writes.get(event.get("name", ""))
            for key in [write.key] if write else history.keys_under(event) if "key" in event else []:
                place = event["node"], event["subscriber"], key
                highest[place] = max(highest[place], event["version"])
    for (node, subscriber, key), version in highest.items():
        if version < lasting[key]:
            who = f"subscriber {subscriber} of {node}"
            yield Finding(
                "deletion", f"{who} was not told that {key!r} is deleted below {lasting[key]}", pending=True
            )
