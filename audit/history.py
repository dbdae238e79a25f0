"""The record of a whole team, arranged for the checks."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

from . import team
from .record import Event

REFILL_SECONDS = 15.0
"""Disks that are lost less than this apart count as lost together, which P2 does not cover."""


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
    handed_to: dict[str, float] = field(default_factory=dict)
    """When each node last handed it over."""

    def __str__(self) -> str:
        return f"{self.name} ({self.kind} {self.key!r} of {self.origin} at {self.called:.3f}, id {self.id})"


def answered(call: Event) -> float:
    return float(call["answer"]["t"]) if "answer" in call else math.inf


class History:
    """Events in order of time. Each call holds its `answer`, and each answer what it `answers`."""

    def __init__(self, events: Iterable[Event], clock_error: float = 0.002) -> None:
        self.events = sorted(events, key=lambda event: event["t"])
        self.clock_error = clock_error
        """How far the clocks of two hosts may differ."""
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
        if not self.all["start"]:
            raise ValueError("the record shows no application")
        self.nodes: list[str] = self.all["start"][0]["team"]
        self.last_source = {event["node"]: event["source"] for event in self.all["start"]}
        unrefused = [call for call in self.all["retire"] if "error" not in call.get("answer", {})]
        self.retirements = {call["dead"]: call for call in reversed(unrefused)}
        """For each node, the first call that may have retired it."""
        self._retired = {call["dead"] for call in unrefused if "answer" in call}
        self.survivors = [node for node in self.nodes if node not in self.retirements]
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
                self.writes[call["name"]].replicated = answered(call)
        for delivery in self.all["delivery"]:
            if delivery["name"] in self.writes:
                self.writes[delivery["name"]].handed_to[delivery["node"]] = delivery["t"]

    def lost_disk(self, node: str, since: float = 0.0, until: float = math.inf) -> bool:
        return any(event["node"] == node and since <= event["t"] <= until for event in self.all["disk"])

    def is_retired(self, node: str, t: float) -> bool:
        """Whether a retirement that succeeded had been asked for by then. It acts before its answer."""
        return node in self._retired and self.retirements[node]["t"] < t + self.clock_error

    @cached_property
    def streams(self) -> list[list[Write]]:
        """The saved writes of each type and origin in order, cut wherever the origin lost its disk."""
        streams: defaultdict[object, list[Write]] = defaultdict(list)
        disks: dict[object, int] = {}
        for write in self.writes.values():
            if write.id and write.saved:
                boot = (write.origin, write.id[2])
                if boot not in disks:
                    faults = self.all["disk"]
                    disks[boot] = sum(
                        each["node"] == write.origin and each["t"] < write.saved for each in faults
                    )
                streams[write.kind, write.origin, disks[boot]].append(write)
        return list(streams.values())

    @cached_property
    def replicated(self) -> set[str]:
        """The writes that a peer has acknowledged, for `all` by acknowledging a later one too."""
        names = set()
        for stream in self.streams:
            later = False
            for write in reversed(stream):
                later = write.replicated is not None or (later and team.policy(write.kind) == "all")
                if later:
                    names.add(write.name)
        return names

    @cached_property
    def _losses(self) -> list[tuple[str, float]]:
        """When each disk was lost to the team. A retired node's is lost when the node was last heard of."""
        losses = [(event["node"], event["t"]) for event in self.all["disk"]]
        for dead, call in self.retirements.items():
            alive = [
                each["t"] for each in self.all["status"] if each["node"] == dead and each["t"] < call["t"]
            ]
            losses.append((dead, max(alive, default=call["t"])))
        return losses

    def _still_has(self, node: str, write: Write) -> bool:
        """Whether a node that handed a record over has kept the disk that it came from."""
        since = write.called
        # A retired node's record is a gap to all or to none, also if it came to a new disk.
        if write.origin in self.retirements:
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
            and abs(t - other_t) < REFILL_SECONDS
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

    def cursor_passed(self, node: str, write: Write, by: float) -> bool:
        """Whether the node's named cursor may have stopped keeping a record from being pruned."""
        return self._acknowledged.get((node, write.name), math.inf) <= by
