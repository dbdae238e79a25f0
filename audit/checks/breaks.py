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
            # After a second fault, new records are marked as late too while the node cannot tell.
            if not event.get("is_late") or (before and before.called < write.called):
                streams[write.kind, write.origin] = write


def _judge(history: History, event: Event, write: Write, before: Write | None) -> Iterator[Finding]:
    where = f"subscriber {event['subscriber']} of {event['node']} at {event['t']:.3f} got {write}"
    is_marked = event.get("is_late") or event.get("follows_break")
    if is_marked:
        history.counts["late records" if event.get("is_late") else "records that follow a break"] += 1
    if is_marked and not history.may_be_behind(write.origin, event["t"]):
        yield Finding("break", f"{where} marked, though its origin has had no disk fault")
    if not before or team.policy(write.kind) != "all" or before.boot == write.boot:
        return
    faults = [each for each in history.all["disk"] if each["node"] == write.origin and each["t"] < event["t"]]
    # After more than two, or one that goes unnoticed, a node can take the wrong disk for the later.
    if len(faults) > 2 or any(each["action"] in ("clone", "silent-restore") for each in faults):
        return
    if write.saved and history.lost_disk(write.origin, write.saved, before.called):
        if not event.get("is_late"):
            yield Finding("break", f"{where} after {before}, and not marked as late")
    elif not is_marked:
        actions = {each["action"] for each in faults if (before.saved or math.inf) < each["t"] < write.called}
        # Damage may spare a stream.
        is_last = any(stream[-1] is before for stream in history.streams)
        if actions - ({"damage"} if is_last else set()):
            yield Finding("break", f"{where} after {before}, and was not told of the break")
