"""After an origin's disk fault, a subscriber is told of the break, and of each record that comes late."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .. import team
from ..history import Finding, History, Write
from ..record import Event


def check(history: History) -> Iterator[Finding]:
    """Each subscription is judged alone, since a token or a cursor may go back."""
    reached: defaultdict[object, dict[object, Write]] = defaultdict(dict)
    last: dict[object, Event] = {}
    for event in history.events:
        if "subscriber" not in event:
            continue
        streams = reached[event["source"], event["subscriber"]]
        if event["what"] == "subscribe":
            streams.clear()
        elif event["what"] == "gap":
            streams.pop(tuple(event["id"][:2]), None)
        elif event["what"] == "delivery" and (write := history.writes.get(event["name"])):
            before = streams.get((write.kind, write.origin))
            yield from _judge(history, event, write, before)
            place = event["source"], event["subscriber"], write.kind, write.origin
            if before and _has_one_mark(event) and _is_in_known_order(history, last[place], event):
                yield Finding(
                    "break", f"{_where(event, write)} marked, straight after its boot's unmarked one"
                )
            last[place] = event
            # After a second fault, new records are marked as late too while the node cannot tell.
            if not event.get("is_late") or (before and before.called < write.called):
                streams[write.kind, write.origin] = write


def _is_marked(delivery: Event) -> bool:
    return bool(delivery.get("is_late") or delivery.get("follows_break"))


def _has_one_mark(delivery: Event) -> bool:
    """Both say that the order is unknown, as news of another disk can make it at any time."""
    return bool(delivery.get("is_late")) != bool(delivery.get("follows_break"))


def _is_in_known_order(history: History, last: Event, delivery: Event) -> bool:
    """No other disk's record lies between two of one boot. But a reader that has restarted may know less."""
    if last["id"][:3] != delivery["id"][:3] or _is_marked(last):
        return False
    node, since, until = delivery["node"], history.writes[last["name"]].called, delivery["t"]
    boots = (each for each in history.all["boot"] if each["node"] == node and since < each["t"] < until)
    return not any(boots) and not history.may_have_reopened(node, since, until)


def _where(event: Event, write: Write) -> str:
    return f"subscriber {event['subscriber']} of {event['node']} at {event['t']:.3f} got {write}"


def _judge(history: History, event: Event, write: Write, before: Write | None) -> Iterator[Finding]:
    where, is_marked = _where(event, write), _is_marked(event)
    if is_marked:
        history.counts["late records" if event.get("is_late") else "records that follow a break"] += 1
    if is_marked and not history.may_be_behind(write.origin, event["t"]):
        yield Finding("break", f"{where} marked, though its origin has had no disk fault")
    if not before or team.policy(write.kind) != "all" or before.boot == write.boot:
        return
    faults = [each for each in history.all["disk"] if each["node"] == write.origin and each["t"] < event["t"]]
    if write.saved and history.lost_disk(write.origin, write.saved, before.called):
        if not event.get("is_late"):
            yield Finding("break", f"{where} after {before}, and not marked as late")
    elif not is_marked:
        actions = {each["action"] for each in faults if (before.saved or math.inf) < each["t"] < write.called}
        # Damage may spare a stream.
        is_last = any(stream[-1] is before for stream in history.streams)
        # An origin cannot tell of a fault that it has not noticed.
        if actions - {"clone", "silent-restore", *["damage"] * is_last}:
            yield Finding("break", f"{where} after {before}, and was not told of the break")
