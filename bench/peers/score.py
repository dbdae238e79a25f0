"""The report, from the scenario and the nodes' event logs alone."""

import itertools
import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from radio import Air
from scenario import Scenario, Table, Write, is_urgent

DEADLINE_S = 0.5
SAMPLES = 100


class Event(NamedTuple):
    what: str
    at: float
    digest: str
    record: str


@dataclass
class Debt:
    """Payload bytes."""

    owed: int = 0
    given: int = 0

    def add(self, size: int, given: bool) -> None:
        self.owed += size
        self.given += size * given


def read_events(home: Path) -> list[Event]:
    lines = map(str.split, (home / "events").read_text().splitlines())
    return [Event(what, float(at), digest, record) for what, at, digest, record in lines]


def quantiles(delays: list[float]) -> dict[str, float | None]:
    """Milliseconds. None means that the record at that rank never arrived."""
    delays = sorted(delays) or [math.inf]
    ranks = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1}
    picked = {name: delays[math.ceil(rank * len(delays)) - 1] for name, rank in ranks.items()}
    return {name: None if delay == math.inf else round(delay * 1e3, 1) for name, delay in picked.items()}


def timeliness(delays: list[float]) -> Table:
    return {
        "count": len(delays),
        "late": sum(delay > DEADLINE_S for delay in delays),
        "never": delays.count(math.inf),
        "delay_ms": quantiles(delays),
    }


def arrivals(logs: list[list[Event]], end: float) -> tuple[list[dict[str, float]], Counter[str]]:
    """When each node first got each record, and the counts of deliveries that were no use."""
    record_of = {event.digest: event.record for log in logs for event in log if event.what == "put"}
    got: list[dict[str, float]] = [{} for _ in logs]
    useless = Counter(duplicates=0, corrupt=0)
    for first, log in zip(got, logs, strict=True):
        for event in log:
            if event.what != "got" or event.at > end:
                continue
            if event.digest not in record_of:
                useless["corrupt"] += 1
            elif record_of[event.digest] in first:
                useless["duplicates"] += 1
            else:
                first[record_of[event.digest]] = event.at
    return got, useless


class Tally:
    """What was owed and what was given, over all pairs of origin and receiver."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.final = defaultdict[tuple[int, str], Debt](Debt)  # by receiver and type
        self.samples = [defaultdict[str, Debt](Debt) for _ in range(SAMPLES + 1)]  # by type
        self.urgent = defaultdict[str, list[float]](list)  # delays, by type

    def add_pair(self, origin: int, receiver: int, writes: list[Write], got: dict[str, float]) -> None:
        spans = self.scenario.usable([(origin, receiver)])
        # For each key of a `latest` type: when the next version was written, and when any later one arrived.
        later: dict[tuple[str, int], tuple[float, float]] = {}
        for write in reversed(writes):
            kind = self.scenario.types[write.type]
            if kind["policy"] == "none":
                continue
            replaced, newer_arrived = later.get((write.type, write.key), (math.inf, math.inf))
            arrived = min(got.get(write.id, math.inf), newer_arrived)
            if kind["policy"] == "latest":
                later[write.type, write.key] = write.at, arrived
            if not is_urgent(kind):
                self.add_bulk(receiver, write, arrived, replaced)
            elif any(start <= write.at and write.at + DEADLINE_S <= end for start, end in spans):
                self.urgent[write.type].append(arrived - write.at)

    def add_bulk(self, receiver: int, write: Write, arrived: float, replaced: float) -> None:
        step = self.scenario.duration / SAMPLES
        for sample in range(max(1, math.ceil(write.at / step)), SAMPLES + 1):
            if sample * step >= replaced:
                break
            self.samples[sample][write.type].add(write.size, arrived <= sample * step)
        if replaced == math.inf:
            self.final[receiver, write.type].add(write.size, arrived < math.inf)

    def share(self, receiver: int | None = None, kind: str | None = None) -> float:
        debts = [
            debt for key, debt in self.final.items() if receiver in (None, key[0]) and kind in (None, key[1])
        ]
        owed = sum(debt.owed for debt in debts)
        return round(sum(debt.given for debt in debts) / owed, 5) if owed else 1.0

    def picture_share(self) -> float:
        means = [
            statistics.mean(debt.given / debt.owed for debt in sample.values())
            for sample in self.samples
            if sample
        ]
        return round(statistics.mean(means), 5) if means else 1.0


def score(scenario: Scenario, homes: list[Path], air: Air) -> Table:
    logs = [read_events(home) for home in homes]
    got, useless = arrivals(logs, scenario.duration)
    writes = [scenario.writes(node) for node in scenario.nodes]
    tally = Tally(scenario)
    for origin, receiver in itertools.permutations(scenario.nodes, 2):
        tally.add_pair(origin, receiver, writes[origin], got[receiver])

    put_at = {event.record: event.at for log in logs for event in log if event.what == "put"}
    write_lags = [
        put_at[write.id] - write.at
        for write in itertools.chain(*writes)
        if write.id in put_at and is_urgent(scenario.types[write.type])
    ]
    unready = [
        name
        for name, log in zip(scenario.names, logs, strict=True)
        if not any(event.what == "ready" and event.at < 0 for event in log)
    ]
    usable_s = max(sum(end - start for start, end in scenario.usable(scenario.pairs)), 1e-9)
    return {
        "picture_share": tally.picture_share(),
        "delivered_share": tally.share(),
        "worst_node_share": min(tally.share(receiver=node) for node in scenario.nodes),
        "goodput_bps": round(sum(debt.given for debt in tally.final.values()) * 8 / usable_s),
        "urgent": timeliness(list(itertools.chain(*tally.urgent.values()))),
        "types": {kind: {"delivered_share": tally.share(kind=kind)} for _, kind in tally.final}
        | {kind: timeliness(delays) for kind, delays in tally.urgent.items()},
        "air": {
            "bytes": air.bytes,
            "frames": air.frames,
            "queue_drops": air.queue_drops,
            "busy_share": round(air.busy_usable_s / usable_s, 3),
        },
        "usable_s": round(usable_s, 1),
        **useless,
        "rig": {
            "radio_max_lag_ms": round(air.max_lag_ms, 1),
            "urgent_write_lag_ms": quantiles(write_lags),
            "unready": unready,
        },
    }
