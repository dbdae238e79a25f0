"""P5 and P6: a time-sensitive record is never delivered too late, and arrives on time where it can."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..history import Finding, History, Write
from ..record import Event

DEADLINE = 0.5
WAKING = 1.0
_LASTING_OVERLOAD = 3.0
"""Time for a few statuses, and for a claim on a crowded channel."""


def check_expiry(history: History) -> Iterator[Finding]:
    """Compares bounds, so that a process that is held up before it notes the time cannot cause a finding."""
    handed = [(delivery["asked"], delivery["node"], delivery) for delivery in history.all["delivery"]]
    for call in history.all["read"]:
        handed += [(call["t"], call["node"], value) for value in call.get("answer", {}).get("values", [])]
    for asked, node, record in handed:
        write = history.writes.get(record["name"])
        if write and team.is_urgent(write.kind):
            history.counts["time-sensitive records checked for age"] += 1
            expires = record.get("expires", math.inf)
            answered = write.call.get("answer", {}).get("t", math.inf)
            if expires > answered + team.EXPIRY + history.clock_error or "expires" not in record:
                yield Finding(
                    "P5",
                    f"{node} would hand over {write} until {expires - answered:.3f} s after it was saved",
                )
            elif asked > expires + history.clock_error:
                yield Finding("P5", f"{node} was handed {write} {asked - expires:.3f} s after its expiry")


def check_deadline(history: History) -> Iterator[Finding]:
    calm = _Calm(history)
    yield from _deliveries(history, calm)
    yield from _waits(history, calm)
    yield from _shares(history, calm)
    yield from _refusals(history, calm)


def _refusals(history: History, calm: "_Calm") -> Iterator[Finding]:
    """A burst waits for admission within the deadline, also if it is then refused."""
    for call in history.all["write"]:
        node, answer = call["node"], call.get("answer", {})
        if (
            answer.get("error") == "OverRate"
            and all(team.is_urgent(kind) for _, kind, *_ in call["records"])
            and calm.between(node, node, call["t"] - WAKING, answer["t"])
        ):
            history.counts["refusals that were timed"] += 1
            waited, longest = answer["t"] - call["t"], "refusals: ms, longest"
            history.counts[longest] = max(history.counts[longest], round(1000 * waited))
            if waited > DEADLINE:
                yield Finding("overload", f"{node} took {waited:.3f} s to refuse a write at {call['t']:.3f}")


def _waits(history: History, calm: "_Calm") -> Iterator[Finding]:
    """A wait may end in `expired`, but not if a neighbour is at hand for all of the record's life."""
    for call in history.all["wait"]:
        write, answer = history.writes[call["name"]], call.get("answer", {})
        asked = {call["peer"]} if call.get("peer") else set(history.nodes) - {write.origin}
        peers = asked if team.is_urgent(write.kind) else set()
        since, until = write.called - WAKING, write.called + team.EXPIRY
        if any(calm.between(write.origin, peer, since, until) for peer in peers):
            history.counts["time-sensitive waits with a neighbour at hand"] += 1
            if answer.get("replicated") is False:
                yield Finding("wait", f"the wait for {write} expired, with a neighbour at hand")


def _shares(history: History, calm: "_Calm") -> Iterator[Finding]:
    """While a node in a whole team refuses the flood, its status says so, and other traffic goes on."""
    refusals: defaultdict[str, list[list[float]]] = defaultdict(list)
    for call in history.all["write"]:
        if call["records"][0][1] == team.FLOOD and call.get("answer", {}).get("error") == "OverRate":
            spans = refusals[call["node"]]
            if not spans or call["t"] > spans[-1][1] + WAKING:
                spans.append([call["t"], call["t"]])
            spans[-1][1] = call["t"]
    for node, spans in refusals.items():
        for since, until in spans:
            peers = [peer for peer in history.members(since) if not history.is_retired(peer, since)]
            if until - since < _LASTING_OVERLOAD or not all(
                calm.between(node, peer, since - WAKING, until) for peer in peers
            ):
                continue
            history.counts["overloads in which the rest had to go on"] += 1
            first, last = (
                bisect.bisect(history.events, t, key=lambda event: event["t"]) for t in (since, until)
            )
            signs = {sign for event in history.events[first:last] for sign in _signs_of_life(event, node)}
            for missing in sorted({"status", "claims", "mission-critical", "key"} - signs):
                yield Finding(
                    "overload",
                    f"while {node} refused the flood from {since:.3f} to {until:.3f}: no {missing}",
                )


def _signs_of_life(event: Event, refusing: str) -> Iterator[str]:
    if event["what"] == "status" and event["node"] == refusing:
        yield from ("status" for problem in event.get("problems", []) if team.FLOOD in problem)
    elif event["what"] == "answer" and "outcome" in event:
        yield "claims"
    elif event["what"] == "delivery" and event["id"][1] != event["node"]:
        yield event["id"][0].rpartition(".")[2]


def _deliveries(history: History, calm: "_Calm") -> Iterator[Finding]:
    arrivals: defaultdict[tuple[object, ...], list[tuple[float, float]]] = defaultdict(list)
    for delivery in history.all["delivery"]:
        if delivery["subscriber"] == "urgent" and (write := history.writes.get(delivery["name"])):
            arrivals[delivery["node"], _value(write)].append((delivery["t"], write.called))
    floods = [write.called for write in history.writes.values() if write.kind == team.FLOOD]
    delays: defaultdict[str, list[float]] = defaultdict(list)
    for write in history.writes.values():
        if not (write.saved and team.is_urgent(write.kind) and team.policy(write.kind) != "none"):
            continue
        near = [bisect.bisect(floods, write.called + offset) for offset in (-WAKING, DEADLINE)]
        group = (
            "the flood"
            if write.kind == team.FLOOD
            else "others in a flood"
            if near[0] < near[1]
            else "no flood"
        )
        for node in history.nodes:
            if node != write.origin and calm.between(
                write.origin, node, write.called - WAKING, write.called + DEADLINE
            ):
                times = arrivals[node, _value(write)]
                later = times[bisect.bisect(times, (write.called - history.clock_error,)) :]
                delay = next((t for t, called in later if called >= write.called), math.inf) - write.called
                delays[group].append(delay)
                if delay > DEADLINE:
                    yield Finding("P6", f"{write} reached {node} after {delay:.3f} s")
    for group, each in delays.items():
        history.counts[f"P6, {group}: deliveries"] = len(each)
        history.counts[f"P6, {group}: late"] = sum(delay > DEADLINE for delay in each)
        arrived = sorted(delay for delay in each if delay < math.inf)
        for name, share in [("median", 0.5), ("p99", 0.99), ("longest", 1.0)] if arrived else []:
            delay = arrived[int(share * (len(arrived) - 1))]
            history.counts[f"P6, {group}: ms, {name}"] = round(1000 * delay)


def _value(write: Write) -> tuple[str, str, str]:
    """A newer value of a `latest` key serves as well. Nothing stands in for an `all` record."""
    return write.kind, write.origin, write.key if team.policy(write.kind) == "latest" else write.name


class _Calm:
    """Knows when nodes were awake and their link was up."""

    def __init__(self, history: History) -> None:
        self._awake: defaultdict[str, list[list[float]]] = defaultdict(list)
        running: dict[str, list[float]] = {}
        for event in history.events:
            if event["what"] == "format":
                running.pop(event["source"], None)
            elif event["what"] == "start":
                running[event["source"]] = [event["t"], event["t"]]
                self._awake[event["node"]].append(running[event["source"]])
            elif event["source"] in running:
                running[event["source"]][1] = event["t"]
        troubles: defaultdict[frozenset[str], dict[float, float]] = defaultdict(dict)
        for event in history.all["silence"] + history.all["outage"]:
            troubles[frozenset([event["node"], event.get("sender") or event["node"]])][event["since"]] = (
                event["t"]
            )
        for node, since, until in history.reopenings:
            troubles[frozenset([node])][since] = until
        for dead, call in history.retirements.items():
            troubles[frozenset([dead])][call["t"]] = math.inf
        self._troubles = troubles

    def between(self, one: str, other: str, start: float, end: float) -> bool:
        awake = all(any(on <= start and end <= off for on, off in self._awake[node]) for node in (one, other))
        return awake and not any(
            since < end and start < until
            for nodes in ([one], [other], [one, other])
            for since, until in self._troubles[frozenset(nodes)].items()
        )
