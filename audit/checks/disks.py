"""P1 and P2, from what each disk held after a crash, before any peer could add to it."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..history import Finding, History, Write
from ..record import Event


def check(history: History) -> Iterator[Finding]:
    writes = [write for write in history.writes.values() if not team.is_urgent(write.kind)]
    inspections: defaultdict[str, list[Event]] = defaultdict(list)
    for inspection in history.all["inspection"]:
        history.counts["disks inspected"] += 1
        inspections[inspection["node"]].append(inspection)
        inspection["newest"] = _newest(history, inspection)
        yield from _saved(
            history, inspection, [write for write in writes if write.origin == inspection["node"]]
        )
    for write in writes:
        if write.replicated is not None:
            yield from _replicated(history, write, write.replicated, inspections)


def _newest(history: History, inspection: Event) -> dict[tuple[str, str, str], float]:
    """For each key, when the value on the disk was written."""
    newest: dict[tuple[str, str, str], float] = {}
    for name in inspection["held"]:
        if write := history.writes.get(name):
            key = (write.kind, write.origin, write.key)
            newest[key] = max(write.called, newest.get(key, 0.0))
    return newest


def _accounts_for(history: History, inspection: Event, write: Write) -> bool:
    if team.policy(write.kind) == "latest":
        return bool(inspection["newest"].get((write.kind, write.origin, write.key), 0.0) >= write.called)
    return write.name in inspection["held"] or history.cursor_passed(
        inspection["node"], write, inspection["t"]
    )


def _saved(history: History, inspection: Event, own: list[Write]) -> Iterator[Finding]:
    node, t = inspection["node"], inspection["t"]
    found: defaultdict[str, set[bool]] = defaultdict(set)
    for write in own:
        if write.called > t or history.lost_disk(node, write.called, t):
            continue
        is_there = _accounts_for(history, inspection, write)
        if write.saved is not None and write.saved < t:
            history.counts["saved writes looked for after a crash"] += 1
            if not is_there:
                yield Finding("P1", f"the disk of {node} at {t:.3f} lacks {write}")
        elif team.policy(write.kind) != "latest":
            found[write.call["call"]].add(is_there)
    for call, outcomes in found.items():
        if len(outcomes) > 1:
            yield Finding("batch", f"the disk of {node} at {t:.3f} has only part of batch {call}")


def _replicated(
    history: History, write: Write, t: float, inspections: dict[str, list[Event]]
) -> Iterator[Finding]:
    """Decides only when every peer has crashed since, which a cut of the whole team's power brings about."""
    witnesses = []
    for peer in set(history.nodes) - {write.origin}:
        theirs = inspections.get(peer, [])
        index = bisect.bisect(theirs, t + history.clock_error, key=lambda inspection: inspection["t"])
        if index == len(theirs) or history.lost_disk(
            peer, write.called - history.clock_error, theirs[index]["t"]
        ):
            return
        witnesses.append(theirs[index])
    history.counts["replicated writes looked for on every peer's disk"] += 1
    if not any(_accounts_for(history, inspection, write) for inspection in witnesses):
        yield Finding("P2", f"no peer's disk has {write}, which was replicated at {t:.3f}")
