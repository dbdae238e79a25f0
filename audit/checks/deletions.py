"""A deletion takes the values below it from reads and scans, reaches subscribers, and is for good."""

from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..history import Finding, History, answered


def check(history: History) -> Iterator[Finding]:
    asked = {(call["node"], call["key"]) for call in history.all["delete"]}
    for event in history.all["deletion"]:
        if (event["id"][1], event["key"]) not in asked:
            yield Finding("deletion", f"{event['node']} got a deletion of {event['key']!r} that nobody made")
    yield from _reads(history)
    yield from _ends(history)


def _reads(history: History) -> Iterator[Finding]:
    """Once a node has told of a deletion, it shows no lower value until it loses its disk."""
    told: defaultdict[tuple[str, str], list[tuple[float, float, int]]] = defaultdict(list)
    for call in history.all["delete"]:
        if "version" in call.get("answer", {}):
            told[call["node"], call["key"]].append((call["t"], answered(call), call["answer"]["version"]))
    made = {
        tuple(call["answer"]["id"]): call["t"]
        for call in history.all["delete"]
        if "id" in call.get("answer", {})
    }
    for event in history.all["deletion"]:
        told[event["node"], event["key"]].append(
            (made.get(tuple(event["id"]), 0.0), event["t"], event["version"])
        )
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
                lasting[call["key"]] = max(lasting[call["key"]], call["answer"]["version"])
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
            place = event["node"], event["subscriber"], write.key if write else event.get("key", "")
            highest[place] = max(highest[place], event["version"])
    for (node, subscriber, key), version in highest.items():
        if version < lasting[key]:
            who = f"subscriber {subscriber} of {node}"
            yield Finding(
                "deletion", f"{who} was not told that {key!r} is deleted below {lasting[key]}", pending=True
            )
