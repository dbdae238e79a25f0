"""P4: values never regress, a write beats what its writer saw, and the team converges."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..conditions import are_met_until, may_lose
from ..history import Finding, History, Write
from ..record import Event

Key = tuple[str, str]
"""A type and a key."""
_WALL_CLOCK_ERROR = 1.0
"""How far hosts' wall clocks may differ before any is stepped."""


def check(history: History) -> Iterator[Finding]:
    observers: dict[str, _Observer] = {}
    observers.update({node: _Observer(history, node, observers) for node in [*history.nodes, team.OBSERVER]})
    for event in history.events:
        if event["node"] in observers:
            yield from observers[event["node"]].take(event)
    yield from _ranks(history)
    yield from _later_wins(history)
    for kind in team.BULK:
        if team.policy(kind) == "latest":
            yield from _convergence(history, kind)


class _Seen(defaultdict[Key, dict[str, int]]):
    """The highest version of each key and origin."""

    def __init__(self) -> None:
        super().__init__(dict)

    def snapshot(self) -> "_Seen":
        seen = _Seen()
        seen.update({key: dict(versions) for key, versions in self.items()})
        return seen

    def lift(self, write: Write, version: int) -> None:
        versions = self[write.kind, write.key]
        versions[write.origin] = max(version, versions.get(write.origin, 0))


class _Observer:
    """Follows what one node's application has been shown."""

    def __init__(self, history: History, node: str, observers: dict[str, "_Observer"]) -> None:
        self._history = history
        self._observers = observers
        self._node = node
        self._on_disk = _Seen()
        """Since the node last lost its disk. This binds every client."""
        self._disk_lost = 0.0
        self._floors = _Seen()
        """What the main client has seen or restored. This binds it on any disk."""
        self._lifts: list[tuple[float, Write, int]] = []
        self._before_start = _Seen()
        """What the disk had when the application started. This binds subscribers without floors."""
        self._booted = math.inf
        self._of_peers: dict[str, _Seen] = {}
        """What each teammate had shown when this node booted."""
        self._knows_of_fault = False
        self._shown: defaultdict[Key, dict[str, Write]] = defaultdict(dict)
        """The last value of each key and origin that the main client has a floor for."""

    def take(self, event: Event) -> Iterator[Finding]:
        match event["what"]:
            case "disk":
                self._on_disk, self._before_start, self._disk_lost = _Seen(), _Seen(), event["t"]
                self._knows_of_fault = event["action"] not in ("silent-restore", "damage", "clone")
            case "boot":
                self._booted = event["t"]
                self._of_peers = {node: each._on_disk.snapshot() for node, each in self._observers.items()}
            case "start":
                self._before_start = self._on_disk.snapshot()
                self._shown.clear()
                self._lifts = [lift for lift in self._lifts if lift[0] < event["floors_from"]]
                self._floors = _Seen()
                for _, write, version in self._lifts:
                    self._floors.lift(write, version)
            case "read":
                event["seen"] = self._seen((event["kind"], event["key"]))
            case "write":
                event["seen"] = {
                    name: self._seen((kind, key))
                    for name, kind, key, _ in event["records"]
                    if team.policy(kind) == "latest"
                }
                for name, kind, key, _ in event["records"]:
                    self._history.writes[name].saw = list(self._shown.get((kind, key), {}).values())
            case "delivery" if event["name"] in self._history.writes:
                write = self._history.writes[event["name"]]
                if team.policy(write.kind) == "latest":
                    bounds = (seen[write.kind, write.key] for seen in (self._floors, self._before_start))
                    if any(event["version"] < bound.get(write.origin, 0) for bound in bounds):
                        yield Finding("P4", f"{self._node} at {event['t']:.3f} was delivered the old {write}")
                    self._note(write, event["version"], write.called, event["t"], floors=True)
            case "answer" if "values" in event:
                yield from self._read(event["answers"], event)
            case "answer" if "receipts" in event:
                yield from self._written(event["answers"], event)

    def _seen(self, key: Key) -> tuple[dict[str, int], dict[str, int]]:
        return dict(self._on_disk[key]), dict(self._floors[key])

    def _binding(
        self, call: Event, seen: tuple[dict[str, int], dict[str, int]], floors: bool
    ) -> dict[str, int]:
        on_disk, floor = seen[0] if self._disk_lost < call["t"] else {}, seen[1] if floors else {}
        return {origin: max(on_disk.get(origin, 0), floor.get(origin, 0)) for origin in on_disk | floor}

    def _note(self, write: Write, version: int, since: float, t: float, floors: bool) -> None:
        if since > self._disk_lost + self._history.clock_error:
            self._on_disk.lift(write, version)
        if floors and team.policy(write.kind) == "latest":
            self._floors.lift(write, version)
            self._lifts.append((t, write, version))
            self._shown[write.kind, write.key][write.origin] = write

    def _regained(self, call: Event, answer: Event) -> dict[str, int]:
        """What a node has at least once it is in step, or answers after a disk fault that it knows of."""
        history, kind = self._history, call["kind"]
        peers = [node for node in history.members(answer["t"]) if node != self._node]
        is_first_boot = not any(
            self._disk_lost < each["t"] < self._booted
            for each in history.all["boot"]
            if each["node"] == self._node
        )
        if not (
            team.is_value(kind)
            # The peer may have been a relay, of which the record shows nothing.
            and not history.is_mixed
            and self._booted < call["t"]
            and (answer.get("in_step") or (self._knows_of_fault and is_first_boot))
            and not any(history.lost_disk(peer, self._booted, answer["t"]) for peer in peers)
        ):
            return {}
        seen = [self._of_peers[peer][kind, call["key"]] for peer in peers]
        regained = {
            origin: least for origin in seen[0] if (least := min(each.get(origin, 0) for each in seen))
        }
        history.counts["reads held to what every teammate had"] += bool(regained)
        return regained

    def _is_below(self, call: Event, got: dict[str, int], bound: dict[str, int]) -> bool:
        kind, key, t = call["kind"], call["key"], call["answer"]["t"]
        if any(version < bound.get(origin, 0) for origin, version in got.items()):
            return True
        if team.is_urgent(kind):
            return False
        there = {
            each: version
            for each, version in bound.items()
            if not self._history.may_be_deleted(kind, key, version, t)
        }
        if call["each_origin"]:
            return not there.keys() <= got.keys()
        return max(got.values(), default=0) < max(there.values(), default=0)

    def _read(self, call: Event, answer: Event) -> Iterator[Finding]:
        self._history.counts["reads checked"] += 1
        bound = self._binding(call, call["seen"], call["floors"])
        got = {value["id"][1]: value["version"] for value in answer["values"]}
        client = "with floors" if call["floors"] else "without floors"
        what = f"{self._node} at {call['t']:.3f} read {call['kind']} {call['key']!r} {client} and got {got}"
        if self._is_below(call, got, bound):
            yield Finding("P4", f"{what}, after {bound}")
        elif self._is_below(call, got, regained := self._regained(call, answer)):
            yield Finding("catching up", f"{what}, though every teammate had {regained} before its boot")
        for value in answer["values"]:
            if write := self._history.writes.get(value["name"]):
                self._note(write, value["version"], call["t"], answer["t"], call["floors"])

    def _written(self, call: Event, answer: Event) -> Iterator[Finding]:
        for name, *_ in call["records"]:
            write = self._history.writes[name]
            if name in call["seen"]:
                seen = max(self._binding(call, call["seen"][name], floors=True).values(), default=0)
                if write.version <= seen:
                    yield Finding("P4", f"{write} has version {write.version}, though its writer saw {seen}")
            if team.policy(write.kind) != "all":
                self._note(write, write.version, call["t"], answer["t"], floors=True)


def _ranks(history: History) -> Iterator[Finding]:
    """Compares values by the highest version that they ever had, since the winner is chosen by that."""
    ranks: dict[str, int] = {}
    spread: set[str] = set()
    for event in history.events:
        for value in [event] if event["what"] == "delivery" else event.get("values", []):
            if (write := history.writes.get(value["name"])) and team.is_value(write.kind):
                ranks[write.name] = max(value["version"], ranks.get(write.name, 0))
                if event["node"] != write.origin:
                    spread.add(write.name)
    best: dict[tuple[str, str, str], Write] = {}
    for write in history.writes.values():
        if write.name not in spread or write.called > are_met_until(history):
            continue
        history.counts["values ranked against earlier ones"] += 1
        earlier = best.get((write.kind, write.key, write.origin))
        for other in [*write.saw, *([earlier] if earlier else [])]:
            if (
                other.name in spread
                and other.call is not write.call
                and ranks[other.name] >= ranks[write.name]
            ):
                why = "its writer had seen" if other in write.saw else "was written before it"
                versions = f"{ranks[write.name]} against {ranks[other.name]}"
                yield Finding("P4", f"{write} loses to {other}, which {why}: {versions}")
        best[write.kind, write.key, write.origin] = write


def _later_wins(history: History) -> Iterator[Finding]:
    """Until a clock steps, a disk fails or a floor is forged, the later write wins, seen or not."""
    faults = [event for event in history.all["disk"] if event["action"] != "join"]
    upsets = history.all["clock"] + faults + history.all["forgery"]
    until = min((event["t"] for event in upsets), default=math.inf)
    earlier: defaultdict[Key, list[Write]] = defaultdict(list)
    for write in history.writes.values():
        if team.is_value(write.kind) and write.saved and write.saved < until:
            rivals = earlier[write.kind, write.key]
            before = [each for each in rivals if (each.saved or 0.0) + _WALL_CLOCK_ERROR < write.called]
            history.counts["values ranked by the wall clock"] += bool(before)
            for other in before:
                if other.version >= write.version:
                    yield Finding("P4", f"{write} loses to {other}, which is earlier by the wall clock")
                    break
            rivals.append(write)


def _highest(history: History, values: list[Event]) -> dict[str, int]:
    """The highest version of each key."""
    known = (value for value in values if value["name"] in history.writes)
    rising = sorted(known, key=lambda value: value["version"])
    return {history.writes[value["name"]].key: value["version"] for value in rising}


def _has_seen_lost_deletion(history: History, node: str, write: Write) -> bool:
    """Whether the node's client met a new disk with the floor of a higher deletion that no disk has kept."""
    higher = [
        (event, deletion["id"])
        for event, deletion in _deletions(history)
        if write.kind == team.NOTE
        and write.key in history.keys_under(event)
        and deletion.get("version", 0) > write.version
    ]

    def is_lost(deletion: list[object]) -> bool:
        seen = [event for event, other in higher if other == deletion]
        made = min(event["t"] for event in seen)
        holders = {str(deletion[1]), *(event["node"] for event in seen)} & set(history.survivors)
        return all(history.lost_disk(holder, made) for holder in holders)

    return any(
        event["node"] == node and is_lost(deletion) and _outlasts_disk(history, node, event["t"])
        for event, deletion in higher
    )


def _is_deleted(history: History, write: Write) -> bool:
    """Whether a receipt or a subscription has told of a deletion that removes it."""
    return write.kind == team.NOTE and any(
        deletion.get("version", 0) >= write.version and write.key in history.keys_under(event)
        for event, deletion in _deletions(history)
    )


def _deletions(history: History) -> list[tuple[Event, Event]]:
    """Each call or event that tells of a deletion, and the part of it that has the id and the version."""
    receipts = ((call, call.get("answer", {})) for call in history.all["delete"])
    return [*receipts, *((each, each) for each in history.all["deletion"])]


def _outlasts_disk(history: History, node: str, t: float) -> bool:
    """Whether the application still had its floors of time `t` when it reached its node on a later disk."""
    starts = (each for each in history.all["start"] if each["node"] == node)
    forgot = min((each["t"] for each in starts if each["floors_from"] < t < each["t"]), default=math.inf)
    return any(
        each["node"] == node and each["t"] < forgot and history.lost_disk(node, t, each["t"])
        for what in ("subscribe", "delivery", "status")
        for each in history.all[what]
    )


def _convergence(history: History, kind: str) -> Iterator[Finding]:
    pictures = {each["node"]: each for each in history.all["picture"] if each["kind"] == kind}
    kept: dict[tuple[str, str], Write] = {}
    for write in history.writes.values():
        if write.kind == kind and write.saved and not history.may_be_lost(write):
            kept[write.origin, write.key] = write
    delivered: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
    for delivery in history.all["delivery"]:
        delivered[delivery["node"], delivery["subscriber"]].add(delivery["name"])
    last = {
        (write.origin, write.key): write
        for write in history.writes.values()
        if write.kind == kind and write.saved
    }
    first = None
    for node in history.readers:
        if node not in pictures:
            yield Finding("P4", f"{node} has not answered a scan of {kind}", pending=True)
            continue
        picture = {part: [value["name"] for value in pictures[node][part]] for part in ("values", "winners")}
        if not pictures[node].get("in_step", True):
            yield Finding("in step", f"{node} ends out of step on {kind}", pending=True)
        first = first or (node, picture)
        if picture != first[1]:
            differences = [
                str(history.writes.get(name)) for name in set(picture["values"]) ^ set(first[1]["values"])
            ]
            yield Finding("P4", f"{node} and {first[0]} differ on {kind}: {differences[:4]}", pending=True)
        if _highest(history, pictures[node]["winners"]) != _highest(history, pictures[node]["values"]):
            yield Finding("P4", f"the winners of {kind} on {node} are not its highest versions", pending=True)
        values = [history.writes[name] for name in picture["values"] if name in history.writes]
        current = {(write.origin, write.key): write for write in values}
        for key, write in kept.items():
            history.counts["final values checked"] += 1
            if key not in current and _is_deleted(history, write):
                continue
            if key not in current or (
                current[key].called < write.called and not may_lose(history, write, current[key])
            ):
                yield Finding("P4", f"{node} ends with {current.get(key)} in place of {write}", pending=True)
            elif current[key] is last[key]:
                for subscriber in ("bulk", "cursor"):
                    is_missing = current[key].name not in delivered[node, subscriber]
                    # A client rightly skips what is below a lost version that it has seen.
                    if is_missing and not _has_seen_lost_deletion(history, node, write):
                        yield Finding(
                            "P4", f"subscriber {subscriber} of {node} lacks {current[key]}", pending=True
                        )
