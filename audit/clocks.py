"""Puts the records of separate hosts on one clock, by the beacons, so that Rille's delays play no part.

A beacon's lag is its time on the way plus the offset between two clocks. The quickest beacons of the two
directions take about as long, so half the difference of their lags is the offset.
"""

import math
from collections import defaultdict

from .record import Event

_TIMES = ("t", "since", "asked", "expires", "floors_from")


def align(events: list[Event], error: float) -> dict[str, float]:
    """Shifts every time, and returns how far each clock was ahead of the first that it is linked with."""
    lags: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for event in events:
        if event["what"] == "lag":
            heard = lags[event["clock"]]
            heard[event["of"]] = min(event["seconds"], heard.get(event["of"], math.inf))
    offsets = _offsets(lags)
    for listener, heard in lags.items():
        for sender, lag in heard.items():
            early = offsets.get(listener, 0.0) - offsets.get(sender, 0.0) - lag
            if early > error:
                raise ValueError(
                    f"the hosts' clocks drifted by {early:.3f} s, which --clock-error must cover"
                )
    for event in events:
        if offset := offsets.get(event["clock"]):
            for part in (event, *event.get("values", [])):
                part.update({name: part[name] - offset for name in _TIMES if part.get(name)})
    return offsets


def _offsets(lags: dict[str, dict[str, float]]) -> dict[str, float]:
    offsets: dict[str, float] = {}
    for first in lags:
        linked = [] if first in offsets else [first]
        offsets.setdefault(first, 0.0)
        for known in linked:
            for other, lag in lags[known].items():
                if other not in offsets and known in lags.get(other, {}):
                    offsets[other] = offsets[known] + (lags[other][known] - lag) / 2
                    linked.append(other)
    return offsets
