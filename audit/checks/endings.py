"""A saved release or completion stands, and `held` follows what the node has answered, `GivenUp` too."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import Finding, History, answered
from ..record import Event

_WITHOUT_MAJORITY = ("Saved", "GivenUp")
_UNNOTICED = ("silent-restore", "damage")
"""A node may start on these without knowing."""


def check(history: History) -> Iterator[Finding]:
    last: defaultdict[str, dict[str, Event]] = defaultdict(dict)
    listings: defaultdict[str, list[Event]] = defaultdict(list)
    for event in history.events:
        node = event["node"]
        if event["what"] == "task":
            if before := last[node].get(event["task"]):
                yield from _follows(history, before, event)
                before["until"], event["after"] = event["t"], before
            last[node][event["task"]] = event
        elif event["what"] in ("held", "mine") and "tasks" in event.get("answer", {}):
            event["after"] = dict(last[node])
            listings[event["what"]].append(event)
    for call in listings["held"] + listings["mine"]:
        yield from _listing(history, call)


def may_be_dropped(history: History, call: Event, t: float) -> bool:
    """Whether the call was only saved, on a disk that has failed since."""
    return _outcome(call) == "Saved" and history.lost_disk(call["node"], call["t"], t)


def _outcome(call: Event) -> object:
    return call.get("answer", {}).get("outcome")


def _may_be_taken(history: History, grant: Event, until: float) -> bool:
    """Whether an operator may have taken the task since that call."""
    return history.is_retired(grant["node"], until) or any(
        each["task"] == grant["task"]
        and each["t"] < until + history.clock_error
        and (_outcome(each) is None or grant["t"] < answered(each) + history.clock_error)
        for each in history.all["revoke"]
    )


def _follows(history: History, before: Event, call: Event) -> Iterator[Finding]:
    """The node's next claim finds the task completed. The checks of P7 judge the one after a release."""
    node, task, t = call["node"], call["task"], answered(call)
    if (_outcome(before), before["request"], call["request"]) != ("Saved", "complete", "claim"):
        return
    is_excused = may_be_dropped(history, before, t) or _may_be_taken(history, before.get("after", before), t)
    if (
        _outcome(call) not in (None, "AlreadyCompleted")
        and not is_excused
        and not history.may_be_closed(task, t)
    ):
        yield Finding("saved", f"{node}'s completion of {task} at {before['t']:.3f} was not carried out")


def _may_have_forgotten(history: History, last: Event, listing: Event) -> bool:
    """Whether a disk fault excuses a list. What a majority has answered, the node must learn again first."""
    node, t = listing["node"], answered(listing)
    faults = [each for each in history.all["disk"] if each["node"] == node and last["t"] <= each["t"] <= t]
    if _outcome(last) in _WITHOUT_MAJORITY:
        return bool(faults)
    return listing["what"] == "held" and any(
        not any(
            each["node"] == node and fault["t"] < each["t"] and answered(each) < listing["t"]
            for each in history.all["mine"]
        )
        for fault in faults
        if fault["action"] in _UNNOTICED
    )


def _listing(history: History, call: Event) -> Iterator[Finding]:
    node, tasks, t = call["node"], call["answer"]["tasks"], answered(call)
    where = f"{node}'s {call['what']} tasks at {call['t']:.3f}"
    for task, last in call["after"].items():
        is_settled = answered(last) < call["t"] and t < last.get("until", math.inf)
        if not is_settled or _outcome(last) is None or _may_have_forgotten(history, last, call):
            continue
        history.counts["lists of tasks checked across a disk fault"] += history.lost_disk(node, last["t"], t)
        history.counts[f"lists of tasks checked after {_outcome(last)}"] += 1
        if _outcome(last) != "Granted" and task in tasks:
            yield Finding("held", f"{where} list {task}, after {_outcome(last)} at {answered(last):.3f}")
        elif (call["what"], _outcome(last)) == ("held", "Granted") and not (
            task in tasks or _may_be_taken(history, last, t)
        ):
            yield Finding("held", f"{where} lack {task}, which was granted at {answered(last):.3f}")
