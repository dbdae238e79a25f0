"""Each revision is one operator's edit, the same on every node, and reaches them all for good."""

from collections.abc import Iterator

from ..history import Finding, History, answered

_STATUS_DELAY = 10.0
"""A frozen application notes an answer late."""


def check(history: History) -> Iterator[Finding]:
    if history.all["revise"]:
        yield from _answers(history)
        yield from _nodes(history)


def _answers(history: History) -> Iterator[Finding]:
    calls = history.all["revise"]
    newest = max((status["revision"] for status in history.all["status"]), default=0)
    if not newest:
        yield Finding("revision", f"none of {len(calls)} edits was taken up", pending=True)
    for call in calls:
        answer = call.get("answer", {})
        what = f"the edit of revision {call['follows']} on {call['node']} at {call['t']:.3f}"
        rivals = [each for each in calls if each is not call and each["follows"] == call["follows"]]
        if "revision" in answer:
            history.counts["revisions"] += 1
            if answer["revision"] != call["follows"] + 1:
                yield Finding("revision", f"{what} became revision {answer['revision']}")
            if any("revision" in each.get("answer", {}) for each in rivals):
                yield Finding("revision", f"{what} was chosen, and so was another")
        elif answer.get("error") == "Invalid" and not (
            history.is_retired(call["node"], answered(call))
            or history.lost_disk(call["node"], call["t"], answered(call))
        ):
            if not any(each["t"] < answered(call) for each in rivals):
                yield Finding("revision", f"{what} had no rival, and was refused: {answer.get('text')}")
            elif newest <= call["follows"]:
                yield Finding("revision", f"{what} was refused, and no rival was taken up", pending=True)


def _nodes(history: History) -> Iterator[Finding]:
    """Each edit adds a type, so a node's types show which edits it runs on."""
    calls = history.all["revise"]
    chosen = {
        call["kind"]: call["answer"]["revision"] for call in calls if "revision" in call.get("answer", {})
    }
    refused = {call["kind"] for call in calls if call.get("answer", {}).get("error") == "Invalid"}
    types: dict[int, set[str]] = {}
    last: dict[str, tuple[float, int]] = {}
    for status in history.all["status"]:
        node, number, added = status["node"], status["revision"], set(status["added"])
        what = f"{node} at {status['t']:.3f} runs on revision {number}"
        due = {kind for kind, revision in chosen.items() if revision <= number}
        if added != types.setdefault(number, added) or len(added) != number or due - added or added & refused:
            yield Finding("revision", f"{what}, with the types {sorted(added)}")
        since, before = last.get(node, (0.0, 0))
        if number < before and not history.lost_disk(node, since - _STATUS_DELAY, status["t"]):
            yield Finding("revision", f"{what}, after {before}")
        last[node] = status["t"], number
    newest = max([0, *types, *chosen.values()])
    for node in history.readers:
        if node in last and last[node][1] < newest:
            yield Finding("revision", f"{node} ends on revision {last[node][1]} of {newest}", pending=True)
