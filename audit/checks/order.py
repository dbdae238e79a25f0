"""P3: each subscriber gets each record once and in order, or a gap that the promises allow."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..history import Finding, History, Write, answered
from ..record import Event


def check(history: History) -> Iterator[Finding]:
    logs: defaultdict[tuple[str, str], list[Event]] = defaultdict(list)
    for event in history.events:
        if "subscriber" in event:
            logs[event["source"], event["subscriber"]].append(event)
    for (source, name), log in logs.items():
        node = log[0]["node"]
        who = f"subscriber {name} of {node}"
        if name == "cursor":
            yield from _repeats_of_cursor(history, who, log)
        events = _kept_by_cursor(history, log) if name == "cursor" else _kept_by_token(log)
        kinds = team.URGENT if name.endswith("urgent") else team.BULK
        must_finish = node in history.readers and history.last_source[node] == source
        if name.startswith("now"):
            yield from _only_news(history, who, log[0], events)
            yield from _Subscriber(history, who, node, events, False, log[0]["t"]).check(team.KINDS, True)
        else:
            yield from _Subscriber(history, who, node, events, must_finish).check(kinds, name != "cursor")


def _only_news(history: History, who: str, start: Event, events: list[Event]) -> Iterator[Finding]:
    """It skips what the node had handed over before, unless the node has had to get that again.

    After a disk fault, other subscribers may be past a hole that the present is not.
    """
    history.counts["subscriptions that started now"] += 1
    node = start["node"]
    boots = [each["t"] for each in history.all["boot"] if each["node"] == node]
    for event in events:
        write, t = history.writes.get(event.get("name", "")), event["t"]
        if not write or write.first_handed_to[node] > start["asked"] or history.lost_disk(node, until=t):
            continue
        has_restarted = history.may_have_reopened(node, write.called, t) or any(
            write.called < boot < t for boot in boots
        )
        if not (team.is_urgent(write.kind) and has_restarted):
            yield Finding("P3", f"{who} started at {start['asked']:.3f}, and got the older {write}")


def _is_ordered(event: Event) -> bool:
    return event["what"] in ("delivery", "gap") and team.policy(event["id"][0]) != "latest"


def _kept_by_token(log: list[Event]) -> list[Event]:
    """The events whose results the application kept: a crash undoes those after its stored token."""
    kept: list[Event] = []
    for event in log:
        if event["what"] == "subscribe":
            del kept[event["count"] :]
        else:
            kept.append(event)
    return list(filter(_is_ordered, kept))


def _kept_by_cursor(history: History, log: list[Event]) -> list[Event]:
    """The events that the application acknowledged, each record at its first time."""
    kept: dict[object, Event] = {}
    taken: list[Event] = []
    for event in [*log, {"what": "acknowledge"}]:
        if _is_ordered(event):
            taken.append(event)
        elif event["what"] in ("subscribe", "acknowledge"):
            for each in taken if event["what"] == "acknowledge" else []:
                kept.setdefault(each.get("name", id(each)), each)
            taken = []
    gaps = [each for each in kept.values() if each["what"] == "gap"]
    return [each for each in kept.values() if not any(_fills(history, each, gap) for gap in gaps)]


def _fills(history: History, event: Event, gap: Event) -> bool:
    """A cursor goes back with its disk, and may then get a record for which the other disk gave a gap."""
    return bool(
        event["id"][:3] == gap["id"][:3]
        and event["what"] == "delivery"
        and event["id"][3] <= gap["id"][3]
        and history.lost_disk(event["node"], gap["t"], event["t"])
    )


def _repeats_of_cursor(history: History, who: str, log: list[Event]) -> Iterator[Finding]:
    acknowledged: dict[str, Event] = {}
    taken: set[str] = set()
    fresh: list[str] = []
    reached: dict[tuple[object, ...], int] = {}
    for event in log:
        if event["what"] == "subscribe":
            taken, fresh, reached = set(), [], {}
        elif event["what"] == "acknowledge" and "answer" in event and "error" not in event["answer"]:
            acknowledged.update(dict.fromkeys(fresh, event))
            fresh = []
        elif event["what"] == "delivery" and _is_ordered(event):
            name, call = event["name"], acknowledged.get(event["name"])
            if name in taken:
                yield Finding("P3", f"{who} got {event['id']} twice in one subscription")
            elif event["id"][3] < reached.get(tuple(event["id"][:3]), 0):
                yield Finding("P3", f"{who} got {event['id']} after a later one in one subscription")
            elif call and not history.lost_disk(event["node"], call["t"], event["t"]):
                yield Finding("P3", f"{who} got {event['id']} again, acknowledged at {answered(call):.3f}")
            reached[tuple(event["id"][:3])] = event["id"][3]
            taken.add(name)
            fresh.append(name)


class _Subscriber:
    def __init__(
        self,
        history: History,
        who: str,
        node: str,
        events: list[Event],
        must_finish: bool,
        since: float = -math.inf,
    ) -> None:
        """It may begin a stream with any record that was written before `since`."""
        self._since = since + history.clock_error
        self._history = history
        self._who = who
        self._node = node
        self._events = events
        self._must_finish = must_finish
        self._places: dict[str, int] = {}
        self._gaps: defaultdict[tuple[str, str], list[int]] = defaultdict(list)

    def check(self, kinds: list[str], by_token: bool) -> Iterator[Finding]:
        reached: dict[tuple[object, ...], int] = {}
        for place, event in enumerate(self._events):
            kind, origin, boot, seq = event["id"]
            if event["what"] == "gap":
                self._history.counts[f"gaps in {team.pace(kind)} streams"] += 1
                self._gaps[kind, origin].append(place)
            elif self._places.setdefault(event["name"], place) != place:
                yield Finding("P3", f"{self._who} got {event['id']} twice, again at {event['t']:.3f}")
            elif seq <= reached.get((kind, origin, boot), -1):
                yield Finding("P3", f"{self._who} got {event['id']} after a later one, at {event['t']:.3f}")
            else:
                reached[kind, origin, boot] = seq
        begun = {boot[:2] for boot in reached}
        for stream in self._history.streams:
            kind, origin = stream[0].kind, stream[0].origin
            if not self._must_finish and (kind, origin) not in begun:
                continue
            is_owed = origin == self._node or team.is_owed(kind, self._node)
            if kind in kinds and team.policy(kind) != "latest" and is_owed:
                yield from self._stream(stream, by_token)

    def _stream(self, stream: list[Write], by_token: bool) -> Iterator[Finding]:
        last, skipped = -1, []
        for write in stream:
            place = self._places.get(write.name)
            if place is None:
                if last >= 0 or write.called > self._since:
                    skipped.append(write)
                continue
            self._history.counts["deliveries checked for order"] += 1
            if place < last:
                yield Finding("P3", f"{self._who} got {write} before an earlier record")
            elif skipped and not self._gap(write, last, place):
                at = self._events[place]["t"]
                yield Finding(
                    "P3", f"{self._who} missed {skipped[0]} with no gap before {write.id} at {at:.3f}"
                )
            else:
                yield from self._excuse(skipped, self._gap(write, last, place), by_token, pending=False)
            last, skipped = place, []
        if skipped and self._must_finish:
            gap = self._gap(skipped[0], last, len(self._events))
            yield from self._excuse(skipped, gap, by_token, pending=True)

    def _gap(self, write: Write, after: int, before: int) -> Event | None:
        """The last gap in the write's stream between two places."""
        gaps = self._gaps[write.kind, write.origin]
        index = bisect.bisect(gaps, before) - 1
        return self._events[gaps[index]] if index >= 0 and gaps[index] > after else None

    def _excuse(
        self, skipped: list[Write], gap: Event | None, by_token: bool, pending: bool
    ) -> Iterator[Finding]:
        history, node = self._history, self._node
        for write in skipped:
            if team.is_urgent(write.kind) or history.may_be_lost(write):
                continue
            if gap and (node in history.retirements or self._is_past_refilling(write, gap["t"])):
                continue
            if gap and by_token and history.may_have_pruned(node, write, gap["t"]):
                continue
            # Nobody keeps a record for an observer, and it waits for nobody who still has one.
            if (
                gap
                and node == team.OBSERVER
                and any(history.may_have_pruned(peer, write, gap["t"]) for peer in history.nodes)
            ):
                continue
            if gap and history.was_unguarded(node, write.called, gap["t"]):
                continue
            promise = "P2" if write.name in history.replicated and history.lost_disk(write.origin) else "P3"
            told = f"a gap at {gap['t']:.3f}" if gap else "nothing"
            yield Finding(promise, f"{self._who} got {told} in place of {write}", pending)
            return

    def _is_past_refilling(self, write: Write, t: float) -> bool:
        """Teammates prune what this node has acknowledged, even if it then loses its disk."""
        history, since = self._history, write.called - self._history.clock_error
        if not history.lost_disk(self._node, since):
            return False
        pruned = [
            history.may_have_pruned(peer, write, t + history.clock_error)
            for peer in history.survivors
            if peer in history.members(t)
            and (peer == write.origin or team.is_owed(write.kind, peer))
            and not history.lost_disk(peer, since, t)
        ]
        return all(pruned)
