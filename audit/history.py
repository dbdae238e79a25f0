"""The record of a whole team, arranged for the checks."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice, pairwise

from . import team
from .record import Event

REFILL_SECONDS = 15.0
"""Disks that are lost less than this apart count as lost together, which P2 does not cover."""
WAIT_FOR_SUBSCRIBERS = 10.0
"""For this long after a start, a node prunes nothing that a subscriber may want."""


@dataclass(frozen=True)
class Finding:
    promise: str
    text: str
    pending: bool = False
    """Whether more time could still set it right. It is a violation once the record has ended."""


@dataclass
class Write:
    """One record of a write call."""

    name: str
    key: str
    size: int
    call: Event
    kind: str
    origin: str
    called: float
    saved: float | None = None
    id: list[object] | None = None
    version: int = 0
    replicated: float | None = None
    saw: list["Write"] = field(default_factory=list)
    """The values of its key that its client had been shown."""
    received: dict[str, float] = field(default_factory=dict)
    """When each wait for a named node succeeded."""
    handed_to: dict[str, float] = field(default_factory=dict)
    """When each node last handed it over."""
    first_handed_to: dict[str, float] = field(default_factory=dict)

    @property
    def boot(self) -> tuple[object, ...]:
        return tuple((self.id or [])[1:3])

    def __str__(self) -> str:
        return f"{self.name} ({self.kind} {self.key!r} of {self.origin} at {self.called:.3f}, id {self.id})"


def answered(call: Event) -> float:
    return float(call["answer"]["t"]) if "answer" in call else math.inf


class History:
    """Events in order of time. Each call holds its `answer`, and each answer what it `answers`."""

    def __init__(self, events: Iterable[Event], clock_error: float = 0.002, *, is_busy: bool = False) -> None:
        # No promise depends on a relay's disk.
        events = (each for each in events if each["what"] != "disk" or each["node"] not in team.RELAYS)
        self.events = sorted(events, key=lambda event: event["t"])
        self.clock_error = clock_error
        """How far the clocks of two hosts may differ."""
        self.is_busy = is_busy
        """Whether any process may have been held up, so that nothing is due within a time."""
        self.counts: Counter[str] = Counter()
        """What the checks covered."""
        self.all: defaultdict[str, list[Event]] = defaultdict(list)
        calls: dict[str, Event] = {}
        for event in self.events:
            self.all[event["what"]].append(event)
            if event["what"] == "answer":
                event["answers"] = calls[event["call"]]
                event["answers"]["answer"] = event
            elif "call" in event:
                calls[event["call"]] = event
        # A silence is noted again and again while it lasts.
        silences = {(each["node"], each["sender"], each["since"]): each for each in self.all["silence"]}
        self.all["silence"] = list(silences.values())
        if not self.all["start"]:
            raise ValueError("the record shows no application")
        self.founders: list[str] = self.all["start"][0]["team"]
        self.additions = {call["newcomer"]: call for call in reversed(self.all["add"])}
        self.nodes = self.founders + sorted(self.additions)
        self.last_source = {event["node"]: event["source"] for event in self.all["start"]}
        unrefused = [call for call in self.all["retire"] if "error" not in call.get("answer", {})]
        self.retirements = {call["dead"]: call for call in reversed(unrefused)}
        """For each node, the first call that may have retired it."""
        self._retired = {call["dead"] for call in unrefused if "answer" in call}
        self.survivors = [node for node in self.nodes if node not in self.retirements]
        self.is_mixed = team.OBSERVER in self.last_source
        self.readers = self.survivors + [team.OBSERVER] * self.is_mixed
        """The nodes that must be level in the end."""
        self.writes: dict[str, Write] = {}
        self._gather_writes()

    def _gather_writes(self) -> None:
        for call in self.all["write"]:
            receipts = call.get("answer", {}).get("receipts")
            for index, (name, kind, key, size) in enumerate(call["records"]):
                write = self.writes[name] = Write(name, key, size, call, kind, call["node"], call["t"])
                if receipts:
                    write.saved, (write.id, write.version) = answered(call), receipts[index]
        for call in self.all["wait"]:
            if call.get("answer", {}).get("replicated"):
                write = self.writes[call["name"]]
                write.replicated = answered(call)
                if call.get("peer"):
                    write.received[call["peer"]] = answered(call)
        for delivery in self.all["delivery"]:
            if handed := self.writes.get(delivery["name"]):
                handed.handed_to[delivery["node"]] = delivery["t"]
                handed.first_handed_to.setdefault(delivery["node"], delivery["t"])

    def closings(self, task: str) -> list[Event]:
        """The calls to close a task's name that have not been refused."""
        calls = (each for each in self.all["close"] if task.startswith(each["prefix"]))
        return [each for each in calls if each.get("answer", {}).get("outcome") != "StillHeld"]

    def may_be_closed(self, task: str, t: float) -> bool:
        return any(each["t"] < t + self.clock_error for each in self.closings(task))

    def lost_disk(self, node: str, since: float = 0.0, until: float = math.inf) -> bool:
        """A newcomer's first start counts too."""
        return any(event["node"] == node and since <= event["t"] <= until for event in self.all["disk"])

    def renews(self, node: str, since: float, until: float) -> bool:
        """Whether the node's host has rebooted in that time."""
        return any(since < t < until for t in self._reboots[node])

    @cached_property
    def _reboots(self) -> defaultdict[str, list[float]]:
        """Each boot of a host has a clock of its own."""
        reboots = defaultdict(list)
        boots = {(each["node"], each["clock"]): each["t"] for each in reversed(self.all["format"])}
        for (node, _), t in boots.items():
            reboots[node].append(t)
        return reboots

    def may_be_behind(self, node: str, t: float) -> bool:
        """Whether the node has had cause to catch up."""
        return node in self._first_setbacks and self._first_setbacks[node] <= t

    @cached_property
    def _first_setbacks(self) -> dict[str, float]:
        setbacks = sorted(self.all["disk"] + self.all["forgery"], key=lambda event: -event["t"])
        return {event["node"]: event["t"] for event in setbacks}

    def members(self, t: float) -> list[str]:
        """The nodes that may have been in the team by then, retired or not."""
        return [node for node in self.nodes if node not in self.additions or self.additions[node]["t"] < t]

    @cached_property
    def reopenings(self) -> list[tuple[str, float, float]]:
        """A node, and when it may open its log again: for a newcomer, a revision or a failed commit."""
        spans = [
            (each["node"], each["since"], each["t"])
            for each in self.all["outage"]
            if each["fault"] == "full disk"
        ]
        statuses = self.all["status"]
        news = [
            (call, [it for it in statuses if name in it["owed"]]) for name, call in self.additions.items()
        ]
        news += [
            (call, [it for it in statuses if it["revision"] > call["follows"]]) for call in self.all["revise"]
        ]
        for call, knowing in news:
            remade = [(each["node"], each["t"]) for each in self.all["disk"] if each["action"] == "remade"]
            present = [*self.members(call["t"]), team.OBSERVER]
            for node, since in [*((node, call["t"]) for node in present), *remade]:
                knew = (status["t"] for status in knowing if status["node"] == node and status["t"] > since)
                spans.append((node, since, min(knew, default=math.inf)))
        return spans

    def may_have_reopened(self, node: str, since: float, until: float) -> bool:
        return any(each == node and start < until and since < end for each, start, end in self.reopenings)

    @cached_property
    def _deletes(self) -> defaultdict[str, list[tuple[float, float]]]:
        """When each key's deletions were called, and the highest version that each can have."""
        calls = defaultdict(list)
        for call in self.all["delete"]:
            if (answer := call.get("answer", {})).get("error", "OutcomeUnknown") == "OutcomeUnknown":
                is_sure = "version" in answer and not self._may_rise(call)
                version = answer["version"] if is_sure else self._bound_version(call)
                for key in self.keys_under(call):
                    calls[key].append((call["t"], version))
        return calls

    def _may_rise(self, deletion: Event) -> bool:
        """A node that is behind makes a deletion again, with a higher version, once it has caught up."""
        node, since, until = deletion["node"], deletion["t"] - REFILL_SECONDS, deletion["t"] + REFILL_SECONDS
        behind = [each for each in self.all["status"] if team.NOTE in each["catching_up"]]
        signs = self.all["disk"] + self.all["forgery"] + behind
        return any(each["node"] == node and since <= each["t"] <= until for each in signs)

    def _bound_version(self, deletion: Event) -> float:
        """Whatever its version, a deletion is below what its node writes under it after catching up.

        Without that bound, one deleted prefix would excuse the loss of every later note.
        """
        keys, node = set(self.keys_under(deletion)), deletion["node"]
        level = (
            status["t"]
            for status in self.all["status"]
            if status["node"] == node
            and status["t"] > deletion["t"]
            and team.NOTE not in status["catching_up"]
        )
        # The first of them may have been asked for before the deletion.
        since = next(islice(level, 1, None), math.inf)
        later = (write for write in self._note_writes[node] if write.key in keys and write.called > since)
        write = next(later, None)
        if write is None or self.lost_disk(node, deletion["t"], answered(write.call)):
            return math.inf
        return write.version - 1

    @cached_property
    def _note_writes(self) -> defaultdict[str, list[Write]]:
        """Each node's saved notes, in order."""
        writes = defaultdict(list)
        for write in self.writes.values():
            if write.kind == team.NOTE and write.saved:
                writes[write.origin].append(write)
        return writes

    def keys_under(self, deletion: Event) -> list[str]:
        """The keys that a call or an event deletes. A prefix stands for each note that the record names."""
        if not deletion.get("is_prefix"):
            return [deletion["key"]]
        return [key for key in self._notes if key.startswith(deletion["key"])]

    @cached_property
    def _notes(self) -> set[str]:
        return {write.key for write in self.writes.values() if write.kind == team.NOTE}

    def may_be_deleted(self, kind: str, key: str, version: int, t: float) -> bool:
        return kind == team.NOTE and any(
            called < t + self.clock_error and highest >= version for called, highest in self._deletes[key]
        )

    def is_retired(self, node: str, t: float) -> bool:
        """Whether a retirement that succeeded had been asked for by then. It acts before its answer."""
        return node in self._retired and self.retirements[node]["t"] < t + self.clock_error

    @cached_property
    def streams(self) -> list[list[Write]]:
        """The saved writes of each type and origin in order, cut wherever the origin lost its disk."""
        streams: defaultdict[object, list[Write]] = defaultdict(list)
        saved = [write for write in self.writes.values() if write.id and write.saved]
        began = {
            write.boot: write.saved or 0.0 for write in sorted(saved, key=lambda each: -(each.saved or 0.0))
        }
        for write in sorted(saved, key=lambda each: (began[each.boot], each.id)):
            faults = (each for each in self.all["disk"] if each["node"] == write.origin)
            streams[write.kind, write.origin, sum(each["t"] < began[write.boot] for each in faults)].append(
                write
            )
        return list(streams.values())

    @cached_property
    def replicated(self) -> set[str]:
        """The writes that a peer has acknowledged, for `all` by acknowledging a later one too.

        Once the origin has lost its disk, a later one counts as replicated although there is a gap before it.
        """
        names = set()
        for stream in self.streams:
            later = False
            for write in reversed(stream):
                if write.replicated is not None or later:
                    names.add(write.name)
                if write.replicated is not None and team.policy(write.kind) == "all":
                    later = later or not self.lost_disk(write.origin, write.called, write.replicated)
        return names

    @cached_property
    def _losses(self) -> list[tuple[str, float]]:
        """When each disk was lost to the team. A retired node's is lost when the node was last heard of."""
        losses = [(event["node"], event["t"]) for event in self.all["disk"] if event["action"] != "join"]
        for dead, call in self.retirements.items():
            alive = [
                each["t"] for each in self.all["status"] if each["node"] == dead and each["t"] < call["t"]
            ]
            losses.append((dead, max(alive, default=call["t"])))
        return losses

    def may_have_forgotten_gap(self, node: str, write: Write) -> bool:
        """Whether a node first handed a record over from a disk that came after its origin's retirement.

        The disk before may have given it up, and the retired node can still bring it to the new one.
        """
        retirement = self.retirements.get(write.origin)
        if retirement is None:
            return False
        since, until = max(retirement["t"], write.called), write.first_handed_to[node]
        faults = (event for event in self.all["disk"] if event["action"] != "join")
        return any(event["node"] == node and since <= event["t"] <= until for event in faults)

    def _still_has(self, node: str, write: Write) -> bool:
        """Whether a node that handed a record over has kept the disk that it came from."""
        since = write.called
        # A retired node's record is a gap to all or to none, also on a disk that was new by then.
        if write.origin in self.retirements:
            if self.may_have_forgotten_gap(node, write):
                return False
            since = max(since, write.handed_to[node] - REFILL_SECONDS)
        return node in self.survivors and not self.lost_disk(node, since)

    def may_be_lost(self, write: Write) -> bool:
        """Whether the promises allow a saved write to vanish from the team."""
        if write.origin in self.survivors and not self.lost_disk(write.origin, write.called):
            return False
        if any(self._still_has(node, write) for node in write.handed_to):
            return False
        if write.name not in self.replicated:
            return True
        return any(
            node == write.origin != other
            and write.called < max(t, other_t)
            and (abs(t - other_t) < REFILL_SECONDS or (other in write.handed_to and write.called < other_t))
            for node, t in self._losses
            for other, other_t in self._losses
        )

    @cached_property
    def _acknowledged(self) -> dict[tuple[str, str], float]:
        passed: dict[tuple[str, str], float] = {}
        taken: defaultdict[str, list[str]] = defaultdict(list)
        for event in self.events:
            if event.get("subscriber") != "cursor":
                continue
            node = event["node"]
            if event["what"] == "delivery":
                taken[node].append(event["name"])
            elif event["what"] == "acknowledge":
                for name in taken.pop(node, []):
                    passed.setdefault((node, name), event["t"])
            elif event["what"] == "subscribe":
                taken[node].clear()
        return passed

    def may_have_pruned(self, node: str, write: Write, by: float) -> bool:
        """Whether the node's named cursor had passed the record by then, or was not there to keep it."""
        has_passed = self._acknowledged.get((node, write.name), math.inf) <= by
        return has_passed or self.was_unguarded(node, write.called, by)

    def was_unguarded(self, node: str, since: float, until: float) -> bool:
        """Whether, at some moment of that time, a node had lost its cursor and waited for it no longer."""
        return any(max(since, start) <= min(until, end) for start, end in self._unguarded[node])

    @cached_property
    def _unguarded(self) -> defaultdict[str, list[tuple[float, float]]]:
        spans: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
        for loss in self.all["disk"]:
            if loss["action"] not in ("wipe", "remade"):
                continue
            node = loss["node"]
            later = [each for each in self.events if each["node"] == node and each["t"] > loss["t"]]
            saves = (each for each in later if each["what"] == "acknowledge")
            back = min(
                (answered(each) for each in saves if "error" not in each.get("answer", {})), default=math.inf
            )
            boots = [each["t"] for each in later if each["what"] == "boot" and each["t"] < back]
            spans[node] += [(boot + WAIT_FOR_SUBSCRIBERS, end) for boot, end in pairwise([*boots, back])]
        return spans
