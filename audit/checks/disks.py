"""P1 and P2, from what each disk held after a crash, before any peer could add to it."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..conditions import may_lose
from ..history import Finding, History, Write
from ..record import Event

_SURELY_ALIVE = team.EXPIRY / 2
"""A record that was this young at its node's last sign of life had not expired when the node stopped."""


def check(history: History) -> Iterator[Finding]:
    writes = history.writes.values()
    signs: defaultdict[str, list[float]] = defaultdict(list)
    for event in history.events:
        if event["what"] in ("answer", "stop"):
            signs[event["node"]].append(event["t"])
    inspections: defaultdict[str, list[Event]] = defaultdict(list)
    for inspection in history.all["inspection"]:
        history.counts["disks inspected"] += 1
        node = inspection["node"]
        booted = inspections[node][-1]["t"] if inspections[node] else -math.inf
        stopped = max((t for t in signs[node] if t < inspection["t"]), default=-math.inf)
        inspections[node].append(inspection)
        inspection["living since"] = max(booted, stopped - _SURELY_ALIVE)
        inspection["held"] = set(inspection["held"])
        _index(history, inspection)
        yield from _saved(history, inspection, [write for write in writes if write.origin == node])
    for backup in history.all["snapshot"]:
        yield from _backed_up(history, backup)
    for write in writes:
        if write.replicated is not None:
            peers = [node for node in history.members(write.replicated) if node != write.origin]
            owed = [node for node in peers if team.is_owed(write.kind, node) or team.is_value(write.kind)]
            yield from _replicated(
                history, write, write.replicated, list(write.received) or owed, inspections
            )


def _index(history: History, inspection: Event) -> None:
    """Adds the disk's newest value of each key."""
    writes = (history.writes[name] for name in inspection["held"] if name in history.writes)
    rising = sorted(writes, key=lambda write: write.called)
    inspection["newest"] = {(write.kind, write.origin, write.key): write for write in rising}


def _may_be_gone(history: History, inspection: Event, write: Write) -> bool:
    """A time-sensitive record may have expired, and a note may have been deleted."""
    if team.is_urgent(write.kind):
        has_reopened = history.may_have_reopened(inspection["node"], write.called, inspection["t"])
        return has_reopened or bool(write.called < inspection["living since"])
    return history.may_be_deleted(write.kind, write.key, write.version, inspection["t"])


def _accounts_for(history: History, inspection: Event, write: Write) -> bool:
    if team.policy(write.kind) == "latest":
        newest = inspection["newest"].get((write.kind, write.origin, write.key))
        return newest is not None and (
            newest.called >= write.called or may_lose(history, write, newest, inspection["t"])
        )
    return write.name in inspection["held"] or history.may_have_pruned(
        inspection["node"], write, inspection["t"]
    )


def _saved(history: History, inspection: Event, own: list[Write]) -> Iterator[Finding]:
    node, t = inspection["node"], inspection["t"]
    found: defaultdict[str, set[bool]] = defaultdict(set)
    for write in own:
        if (
            write.called > t
            or _may_be_gone(history, inspection, write)
            or history.lost_disk(node, write.called, t)
        ):
            continue
        is_there = _accounts_for(history, inspection, write)
        if write.saved is not None and write.saved < t:
            history.counts[f"saved {team.pace(write.kind)} writes looked for after a crash"] += 1
            if not is_there:
                yield Finding("P1", f"the disk of {node} at {t:.3f} lacks {write}")
        elif team.policy(write.kind) != "latest":
            found[write.call["call"]].add(is_there)
    for call, outcomes in found.items():
        history.counts["unanswered writes looked for after a crash"] += 1
        if len(outcomes) > 1:
            yield Finding("batch", f"the disk of {node} at {t:.3f} has only part of batch {call}")


def _backed_up(history: History, backup: Event) -> Iterator[Finding]:
    """A running node's backup has what it had saved before the call, of teammates' bulk records too."""
    history.counts["backups of running nodes"] += 1
    node, asked = backup["node"], backup["since"]
    booted = max(
        (each["t"] for each in history.all["boot"] if each["node"] == node and each["t"] < asked), default=0.0
    )
    backup["living since"] = max(booted, backup["t"] - _SURELY_ALIVE)
    backup["held"] = set(backup["held"])
    _index(history, backup)
    if backup.get("has_key"):
        yield Finding("backup", f"the backup of {node} at {asked:.3f} has the team's key")
    for write in history.writes.values():
        if write.origin == node:
            had = write.saved or math.inf
        else:
            had = math.inf if team.is_urgent(write.kind) else write.first_handed_to.get(node, math.inf)
        if had < asked and not (
            _may_be_gone(history, backup, write) or history.lost_disk(node, write.called, backup["t"])
        ):
            history.counts["records looked for in a backup"] += 1
            is_unexplained = team.policy(write.kind) == "all" and not _has_or_names(backup, write)
            if is_unexplained or not _accounts_for(history, backup, write):
                yield Finding("backup", f"the backup of {node} at {asked:.3f} lacks {write}")


def _has_or_names(backup: Event, write: Write) -> bool:
    """Its node may have pruned a record, but the export then has a gap in that stream."""
    streams = ((kind, origin) for kind, origin, *_ in backup.get("gaps", []))
    return write.name in backup["held"] or (write.kind, write.origin) in streams


def _replicated(
    history: History, write: Write, t: float, peers: list[str], inspections: dict[str, list[Event]]
) -> Iterator[Finding]:
    """One of the peers must have it. That shows only once each of them has crashed."""
    witnesses = []
    for peer in peers:
        theirs = inspections.get(peer, [])
        index = bisect.bisect(theirs, t + history.clock_error, key=lambda inspection: inspection["t"])
        if index == len(theirs) or history.lost_disk(
            peer, write.called - history.clock_error, theirs[index]["t"]
        ):
            return
        witnesses.append(theirs[index])
    is_there = any(_accounts_for(history, inspection, write) for inspection in witnesses)
    if not is_there and any(_may_be_gone(history, inspection, write) for inspection in witnesses):
        return
    whose = "the named node's" if write.received else "every peer's"
    history.counts[f"replicated {team.pace(write.kind)} writes looked for on {whose} disk"] += 1
    if not is_there:
        yield Finding("P2", f"no disk of {peers} has {write}, which was replicated at {t:.3f}")
