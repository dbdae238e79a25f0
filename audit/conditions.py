"""The conditions under which a later value must win after disk faults, judged from the record alone."""

import functools
import math

from .history import History, Write

CONNECTED_SECONDS = 3.0
"""The documents' "a few seconds"."""


@functools.lru_cache(maxsize=1)
def are_met_until(history: History) -> float:
    """The time of the first disk fault that breaks them."""
    whole = _times_whole(history)
    faults = [event for event in history.all["disk"] if event["action"] != "join"]
    for index, fault in enumerate(faults):
        node, t = fault["node"], fault["t"]
        is_spaced = index == 0 or any(faults[index - 1]["t"] < start and end < t for start, end in whole)
        is_sound = fault["action"] != "clone"
        if fault["action"].endswith("restore"):
            taken = max(
                each["t"] for each in history.all["back-up"] if each["node"] == node and each["t"] < t
            )
            own = (each["t"] for each in history.all["disk"] if each["node"] == node and each["t"] < taken)
            since = max(own, default=0.0)
            is_sound = any(since < start < taken for start, _ in whole)
        if fault["action"] == "silent-restore":
            over = min((end for start, end in whole if start > t), default=math.inf)
            is_sound &= index == 0 and all(step["t"] > over for step in history.all["clock"])
        if not (is_spaced and is_sound):
            return float(t)
    return math.inf


def may_lose(history: History, later: Write, earlier: Write, by: float = math.inf) -> bool:
    """Whether an origin's value may beat its later one: across a disk fault, outside the conditions."""
    return history.lost_disk(later.origin, earlier.called, by) and are_met_until(history) < math.inf


def _times_whole(history: History) -> list[tuple[float, float]]:
    """Spans of `CONNECTED_SECONDS` in which every node said that its links to all the others were up."""
    spans = []
    since: dict[str, float] = {}
    for event in history.events:
        node, t = event["node"], event["t"]
        if event["what"] == "boot":
            since.clear()
        elif event["what"] == "status" and not history.is_retired(node, t):
            living = {each for each in history.members(t) if not history.is_retired(each, t)}
            if living - {node} <= set(event.get("up", [])):
                since.setdefault(node, t)
            else:
                since.clear()
            if max(since.get(each, math.inf) for each in living) + CONNECTED_SECONDS <= t:
                spans.append((t - CONNECTED_SECONDS, t))
    return spans
