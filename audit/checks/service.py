"""The API's other promises: true records, clean refusals, and answers once the team has healed."""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import cast

from .. import team
from ..conditions import are_met_until
from ..history import Finding, History, Write, answered
from ..record import Event

_UNKNOWN = "OutcomeUnknown"
_IN_FLIGHT = 0.1
"""Frames may come this long before the beacon that ends a silence."""
_KEY_DELAY = 2.0
"""Time enough for a node to stop using a key whose file it has removed."""
_STATUS_DELAY = 10.0
"""A frozen application notes an answer late."""
_SHORTEST_LIFE = 0.99 * team.EXPIRY
"""A node may round a record's age up, to allow for its crystal."""
_SLEW = 1 / 8
"""It adds this share of the time for which the call waited to be taken, in case that clock was slowed."""
_RESTART_ROUNDING = 0.25
"""After a restart it may take a record to be this much older."""


def check(history: History) -> Iterator[Finding]:
    for event in history.all["crash"]:
        yield Finding("crash", f"{event['node']} at {event['t']:.3f}: {event['why']}")
    for event in history.all["damaged"]:
        faults = (each for each in history.all["disk"] if each["t"] < event["t"])
        if not any((each["node"], each["action"]) == (event["node"], "damage") for each in faults):
            yield Finding("crash", f"{event['node']} at {event['t']:.3f}: {event['why']}")
    yield from _records(history)
    yield from _order_of_calls(history)
    yield from _batches(history)
    yield from _refusals(history)
    yield from _expired_waits(history)
    yield from _reads_alone(history)
    yield from _restarts(history)
    yield from _old_key(history)
    for status in history.all["status"]:
        if status["disk_used"] > status["budget"]:
            yield Finding(
                "budget", f"{status['node']} at {status['t']:.3f} stores {status['disk_used']} bytes"
            )
    yield from _progress(history)
    yield from _quiet(history)


def _records(history: History) -> Iterator[Finding]:
    names = {tuple(write.id): write.name for write in history.writes.values() if write.id}
    if len(names) != sum(write.id is not None for write in history.writes.values()):
        yield Finding("identity", "two receipts have the same identity")
    for event in history.events:
        for record in [event] if event["what"] == "delivery" else event.get("values", []):
            history.counts["records handed over"] += 1
            where = f"{event['node']} at {event['t']:.3f} got"
            write = history.writes.get(record["name"])
            if write is None:
                yield Finding("integrity", f"{where} {record['id']}, whose content nobody wrote")
                continue
            if _is_refused(write):
                yield Finding("refusal", f"{where} {write}, which was refused")
            if team.policy(write.kind) == "none" and event["node"] != write.origin:
                yield Finding("none", f"{where} {write}")
            elif team.policy(write.kind) == "all" and not (
                event["node"] == write.origin or team.is_owed(write.kind, event["node"])
            ):
                yield Finding("recipients", f"{where} {write}")
            # Only a `latest` value may be stamped again.
            renamed = team.policy(write.kind) != "latest" and write.id not in (None, record["id"])
            if renamed or names.setdefault(tuple(record["id"]), write.name) != write.name:
                yield Finding("identity", f"{where} {write} as {record['id']}")


def _order_of_calls(history: History) -> Iterator[Finding]:
    """Calls may overlap, but one that begins after another has ended comes after it in the stream."""
    for stream in history.streams:
        latest_call = 0.0
        for write in stream if team.policy(stream[0].kind) != "latest" else []:
            if write.saved and write.saved < latest_call:
                yield Finding("P3", f"{write} comes after a record whose write began later")
            latest_call = max(latest_call, write.called)


def _batches(history: History) -> Iterator[Finding]:
    for call in history.all["write"]:
        batch = [history.writes[name] for name, *_ in call["records"]]
        if len(batch) == 1 or not batch[0].saved:
            continue
        is_mixed = len({write.kind for write in batch}) > 1
        history.counts[f"saved batches of {'mixed types' if is_mixed else 'one type'}"] += 1
        versions: dict[tuple[str, str], int] = {}
        for write in batch:
            if not write.id or write.id[:2] != [write.kind, write.origin]:
                yield Finding("batch", f"{write} has the receipt of another record")
            before = versions.get((write.kind, write.key), 0)
            if team.policy(write.kind) == "latest" and write.version <= before:
                yield Finding("batch", f"{write} does not beat the value before it in its batch")
            versions[write.kind, write.key] = write.version


def _refusals(history: History) -> Iterator[Finding]:
    for answer in history.all["answer"]:
        call, error = answer["answers"], answer.get("error")
        if error:
            history.counts[f"{call['what']} ending in {error}"] += 1
        if error not in _allowed_errors(history, call) and not (
            error == "Retired" and _may_say_retired(history, call)
        ):
            what = f"{call['what']} {call['call']} on {call['node']} at {call['t']:.3f}"
            yield Finding("refusal", f"{what} ended in {error}: {answer.get('text', 'it was past a limit')}")


def _allowed_errors(history: History, call: Event) -> set[str | None]:
    match call["what"]:
        case "write":
            urgent = [(kind, size) for _, kind, _, size in call["records"] if team.is_urgent(kind)]
            if any(size > team.URGENT_MAX_BYTES for _, size in urgent):
                node, until = call["node"], answered(call)
                may_lack_revision = history.may_be_behind(node, until) or history.may_have_reopened(
                    node, call["t"], until
                )
                return {"TooLarge", "DiskFull", _UNKNOWN, *["CatchingUp"] * may_lack_revision}
            if any(
                count > 2 * team.max_rate(kind) for kind, count in Counter(kind for kind, _ in urgent).items()
            ):
                return {"OverRate", "DiskFull", _UNKNOWN}
            # Poses and warnings fit a broadcast radio, so only the flood is refused for want of air.
            # On a busy host, the radio's process may not keep its rate.
            is_scarce = history.is_busy or not history.all["start"][0].get("broadcast", True)
            may_lack_air = any(kind == team.FLOOD or is_scarce for kind, _ in urgent)
            return {None, "DiskFull", _UNKNOWN, *(["OverRate"] if may_lack_air else [])}
        case "command":
            is_vain = history.is_retired(call["to"], answered(call))
            return {None, "DiskFull", "OverRate", "NotRun", _UNKNOWN, *(["Invalid"] if is_vain else [])}
        case "delete" | "send":
            return {None, "DiskFull", _UNKNOWN}
        case "read" | "held" if history.may_be_behind(call["node"], answered(call)):
            return {None, "CatchingUp"}
        case "held" if "error" in call["answer"] and _has_cut_off_claim(history, call):
            return {"CatchingUp"}
        case "wait" | "acknowledge" if "error" not in call["answer"]:
            return {None}
        case "wait" if call.get("peer") in history.additions and _may_have_forgotten_peer(
            history, call, call["peer"]
        ):
            return {None, "CatchingUp"}
        case "acknowledge" if any(
            _may_have_forgotten_peer(history, call, peer)
            for peer in history.additions
            if peer in call["origins"]
        ):
            return {None, "CatchingUp"}
        case "retire" if not call.get("force", True):
            # A dead node's records may have arrived in part.
            is_cut = history.may_have_reopened(call["node"], call["t"], answered(call))
            return {"Invalid"} if call["is_heard"] else {None, "Invalid", *[_UNKNOWN] * is_cut}
        case "revise":
            return {None, "Invalid", _UNKNOWN}
        case "close":
            return {None, _UNKNOWN}
        case "task" if call["request"] != "claim" or "within" in call:
            return {None, _UNKNOWN}
        case "task" | "revoke" if history.is_retired(call["node"], answered(call)):
            return {None, _UNKNOWN}
    return {None}


def _has_cut_off_claim(history: History, call: Event) -> bool:
    """Whether the node has restarted during a claim, and no majority has told it of that task since."""
    node, until = call["node"], answered(call)
    tasks, lists, boots = (
        [each for each in history.all[what] if each["node"] == node and each["t"] < until]
        for what in ("task", "mine", "boot")
    )

    def has(each: Event, field: str) -> bool:
        return answered(each) < call["t"] and field in each["answer"]

    def is_settled(claim: Event) -> bool:
        later = [each for each in tasks if each["task"] == claim["task"] and each["t"] > claim["t"]]
        outcomes = {each["answer"]["outcome"] for each in later if has(each, "outcome")}
        is_listed = any(each["t"] > claim["t"] and has(each, "tasks") for each in lists)
        return is_listed or bool(outcomes - {"GivenUp", "Saved", "Untried"})

    return any(
        (any(boot["t"] > claim["t"] for boot in boots) or history.may_have_reopened(node, claim["t"], until))
        and not is_settled(claim)
        for claim in tasks
        if claim["request"] == "claim" and not has(claim, "outcome")
    )


def _may_have_forgotten_peer(history: History, call: Event, peer: str) -> bool:
    """Whether the caller's directory was made anew, and it had neither voted nor shown the peer since."""
    disks, statuses = (
        [each for each in history.all[what] if each["node"] == call["node"]] for what in ("disk", "status")
    )
    remade = [each["t"] for each in disks if each["action"] == "remade" and each["t"] < answered(call)]
    if not remade:
        return False
    # A frozen application notes the status of an earlier boot late.
    earlier = {each.get("boot") for each in statuses if each["t"] < remade[-1]}
    return not any(
        each["t"] < call["t"] and each.get("boot") not in earlier and (each["voting"] or peer in each["owed"])
        for each in statuses
    )


def _may_say_retired(history: History, call: Event) -> bool:
    if not history.is_retired(call["node"], answered(call)):
        return False
    if call["what"] == "read":
        return bool(call.get("fetches"))
    if call["what"] != "wait":
        return call["what"] in (
            "write",
            "delete",
            "task",
            "mine",
            "held",
            "revoke",
            "close",
            "retire",
            "command",
            "send",
            "stream",
        )
    write = history.writes[call["name"]]
    return _is_bulk_all(write) and any(
        (each.kind, each.origin) == (write.kind, write.origin)
        and each.called <= write.called
        and not _is_refused(each)
        and history.may_be_lost(each)
        for each in history.writes.values()
    )


def _is_bulk_all(write: Write) -> bool:
    return team.policy(write.kind) == "all" and not team.is_urgent(write.kind)


def _is_refused(write: Write) -> bool:
    return bool(write.call.get("answer", {}).get("error", _UNKNOWN) != _UNKNOWN)


def _expired_waits(history: History) -> Iterator[Finding]:
    for call in history.all["wait"]:
        if call.get("answer", {}).get("replicated") is not False:
            continue
        history.counts["replication waits that expired"] += 1
        write, t = history.writes[call["name"]], call["answer"]["t"]
        has_expired = team.is_urgent(write.kind) and _may_have_expired(history, write, t)
        is_overtaken = (
            team.is_value(write.kind) and are_met_until(history) < t and history.lost_disk(write.origin)
        )
        # Once the origin may have pruned it, the named node's next disk has a gap in its place.
        peer = call.get("peer", "")
        is_gap_there = (
            _is_bulk_all(write)
            and history.lost_disk(peer, write.called, t)
            and history.may_have_pruned(write.origin, write, t)
            and _has_gap(history, peer, write, t)
        )
        if not (
            has_expired
            or is_overtaken
            or is_gap_there
            or history.lost_disk(write.origin, write.called, t)
            or _given_up(history, write, t)
            or history.is_retired(peer, t)
        ):
            yield Finding("P2", f"the wait for {write} ended in expired at {t:.3f}, without a cause")


def _may_have_expired(history: History, write: Write, t: float) -> bool:
    """A reboot of its host makes a record's age unknown. A restart of its node only makes it less exact."""
    origin, since = write.origin, write.called
    boots = [each for each in history.all["boot"] if each["node"] == origin and since < each["t"] < t]
    if any(each.get("clock") != write.call.get("clock") for each in boots):
        return True
    life = _SHORTEST_LIFE - _SLEW * ((write.saved or since) - since)
    if boots or history.may_have_reopened(origin, since, t):
        life -= _RESTART_ROUNDING
    return t > since + life


def _has_gap(history: History, node: str, write: Write, t: float) -> bool:
    """Whether a later disk, which the node had by `t`, shows a gap over the record when it is read."""
    assert write.id
    looks = [
        each
        for each in history.all["inspection"]
        if each["node"] == node and history.lost_disk(node, write.called, each["t"])
    ]
    until = min((each["t"] for each in looks if each["t"] > t), default=None)
    return until is None or any(
        each["t"] <= until and _shows_gap(history, each, write, cast(int, write.id[3])) for each in looks
    )


def _shows_gap(history: History, look: Event, write: Write, least: int) -> bool:
    """Whether an export has a gap that ends at `least` in the record's boot or beyond, and begins no later.

    A gap is named only by its end. So the export may hold nothing from the record up to there.
    """
    assert write.id
    stream = next(each for each in history.streams if any(other is write for other in each))
    rest = stream[next(index for index, other in enumerate(stream) if other is write) :]
    held = set(look["held"])
    # A held record without a receipt has no known place, but precedes those written after its call failed.
    failed = min(
        (
            answered(each.call)
            for each in _unanswered(history)[write.kind, write.origin]
            if each.name in held and each.called > answered(write.call)
        ),
        default=math.inf,
    )
    following = next((other for other in rest if other.name in held or other.called > failed), None)
    if following is write:
        return False
    boots = list(dict.fromkeys(other.boot for other in rest))
    limit = (boots.index(following.boot), following.id[3]) if following and following.id else (math.inf, 0)
    for kind, origin, boot, end in look.get("gaps", []):
        if (kind, origin) != (write.kind, write.origin):
            continue
        if (origin, boot) in boots:
            if (0, least) <= (boots.index((origin, boot)), end) < limit:
                return True
        elif _may_be_unanswered_boot(history, (origin, boot), write, following):
            return True
    return False


def _may_be_unanswered_boot(
    history: History, boot: tuple[object, ...], write: Write, following: Write | None
) -> bool:
    """Whether a boot that no receipt of the stream names may have saved a record between these two."""
    origin, since = write.origin, write.called
    is_named = any((each.kind, each.boot) == (write.kind, boot) for each in history.writes.values())
    is_earlier = any(
        (each["node"], each.get("boot")) == boot and each["t"] < since for each in history.all["status"]
    )
    if is_named or is_earlier:
        return False
    until = following.saved if following and following.saved else math.inf
    starts = [each["t"] for each in history.all["boot"] if each["node"] == origin and each["t"] > since]
    ends = (
        min(answered(each.call), until)
        for each in _unanswered(history)[write.kind, write.origin]
        if since < each.called < until
    )
    return any(
        min(starts, default=math.inf) < end or history.may_have_reopened(origin, since, end) for end in ends
    )


@functools.lru_cache(maxsize=1)
def _unanswered(history: History) -> defaultdict[tuple[str, str], list[Write]]:
    """For each type and origin, the records that may have been saved without a receipt."""
    writes = defaultdict(list)
    for write in history.writes.values():
        if not write.id and not _is_refused(write):
            writes[write.kind, write.origin].append(write)
    return writes


def _given_up(history: History, write: Write, t: float) -> bool:
    """A retired node is not asked about holes, so a bulk record that only it has can be given up."""
    others = write.handed_to.keys() - {write.origin, team.OBSERVER}
    holders = {node for node in others if not history.may_have_forgotten_gap(node, write)}
    return (
        # Giving it up takes longer than the clocks differ, so the retirement must clearly come first.
        history.is_retired(write.origin, t - history.clock_error)
        and not team.is_urgent(write.kind)
        and (bool(holders) or write.name not in history.replicated)
        and all(history.lost_disk(node, write.handed_to[node], t) for node in holders)
        and (not _is_bulk_all(write) or _is_gap_on_a_teammate(history, write, t))
    )


def _is_gap_on_a_teammate(history: History, write: Write, t: float) -> bool:
    """Whether a teammate's disk shows a gap over some of the record after `t`, if any is read."""
    assert write.id
    looks = [each for each in history.all["inspection"] if each["node"] != write.origin and each["t"] > t]
    boot, end = write.id[:3], cast(int, write.id[3])
    ends = (cast(int, each.id[3]) for each in history.writes.values() if each.id and each.id[:3] == boot)
    start = max((each for each in ends if each < end), default=0)
    return not looks or any(_shows_gap(history, each, write, start + 1) for each in looks)


def _reads_alone(history: History) -> Iterator[Finding]:
    """A node that has heard nobody since it booted is not in step."""
    for boot in history.all["boot"]:
        node = boot["node"]
        silent = dict.fromkeys(set(history.members(boot["t"])) - {node}, 0.0)
        for each in history.all["silence"]:
            if each["node"] == node and each["sender"] in silent and each["since"] < boot["t"]:
                silent[each["sender"]] = max(silent[each["sender"]], each["t"] - _IN_FLIGHT)
        for call in history.all["read"]:
            is_alone = (
                call["node"] == node and boot["t"] < call["t"] and answered(call) < min(silent.values())
            )
            if is_alone and team.policy(call["kind"]) == "latest" and "in_step" in call["answer"]:
                history.counts["reads on a node that woke alone"] += 1
                if call["answer"]["in_step"]:
                    yield Finding("alone", f"{node} said at {call['t']:.3f} that {call['kind']} was in step")


def _restarts(history: History) -> Iterator[Finding]:
    """A node does not start a new boot by itself."""
    last: dict[str, Event] = {}
    for event in history.events:
        node = event["node"]
        if event["what"] == "status":
            before, last[node] = last.get(node, event), event
            since, until = before["t"] - _STATUS_DELAY, event["t"]
            if before.get("boot") != event.get("boot") and not (
                history.may_have_reopened(node, since, until)
                or any(each["node"] == node and since < each["t"] < until for each in history.all["boot"])
            ):
                yield Finding("crash", f"{node} started again by itself, before {until:.3f}")


def _old_key(history: History) -> Iterator[Finding]:
    """A node that was retired before a change of the key gets nothing that is written after its end."""
    for end in (each["t"] + _KEY_DELAY for each in history.all["fault"] if each["fault"] == "new key"):
        locked_out = {node for node in history.nodes if history.is_retired(node, end)}
        for write in (each for each in history.writes.values() if each.called > end):
            history.counts["writes after a change of the key"] += 1
            for node in write.handed_to:
                if (node in locked_out) != (write.origin in locked_out):
                    yield Finding("key", f"{node} got {write}, though they have no key in common")


def _progress(history: History) -> Iterator[Finding]:
    started = {event["node"]: event["t"] for event in history.all["start"]}
    statuses = {status["node"]: status for status in history.all["status"]}
    finished = {
        (each["node"], each["part"]) for each in history.all["finished"] if each["t"] > started[each["node"]]
    }
    for node in history.survivors:
        status = statuses.get(node, {})
        for part in ("writes", "claims"):
            if (node, part) not in finished:
                why = f"{status.get('problems')} {status.get('pending')}"
                yield Finding("progress", f"{node} has not finished its {part}: {why}", pending=True)
        if not status.get("voting") or status["catching_up"] or any(status["owed"].values()):
            state = {name: status.get(name) for name in ("voting", "catching_up", "owed")}
            yield Finding("progress", f"{node} is not level with the team: {state}", pending=True)
    for call in history.all["wait"]:
        node, write = call["node"], history.writes[call["name"]]
        is_open = "answer" not in call and call["t"] > started[node]
        if is_open and node in history.survivors and not history.lost_disk(node, write.called):
            yield Finding("progress", f"the wait for {write} has not ended", pending=True)
    for node, call in (history.retirements | history.additions).items():
        if "answer" not in call:
            yield Finding("progress", f"the call to {call['what']} {node} has not ended", pending=True)


def _quiet(history: History) -> Iterator[Finding]:
    """Once the load has ended and the team is level, no node has records to send, be it retired."""
    for node in history.nodes:
        sent = [each["sent"] for each in history.all["traffic"] if each["node"] == node][-2:]
        if len(sent) == 1 or len(set(sent)) > 1:
            yield Finding("quiet", f"{node} has not stopped sending records: {sent} bytes", pending=True)
