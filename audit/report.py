"""Checks the files of a record, and prints the verdict."""

import gc
from collections import Counter
from pathlib import Path

from . import clocks, record
from .checks import check
from .conditions import are_met_until
from .history import Finding, History

_SHOWN = 8


def judge(
    paths: list[Path], clock_error: float, deadline: bool, is_busy: bool = False
) -> tuple[History, list[Finding]]:
    # The collector would walk a million events again and again, and find nothing.
    gc.collect()
    gc.disable()
    files = [file for path in paths for file in (sorted(path.rglob("*.jsonl")) if path.is_dir() else [path])]
    events = [event for file in files for event in record.read(file)]
    offsets = clocks.align(events, clock_error).values()
    history = History(events, clock_error, is_busy=is_busy)
    if offsets:
        history.counts["ms between the hosts' clocks, corrected"] = round(
            1000 * (max(offsets) - min(offsets))
        )
    return history, check(history, deadline=deadline)


def show(history: History, findings: list[Finding]) -> None:
    saved = [write for write in history.writes.values() if write.saved]
    counts = history.counts + Counter(
        [f"fault: {event['fault']}" for event in history.all["outage"] + history.all["fault"]]
        + [f"fault: {event['action']}" for event in history.all["disk"]]
        + [f"fault: {what}" for what in ("retire", "forgery", "clock") for _ in history.all[what]]
    )
    counts["boots"] = len({status["boot"] for status in history.all["status"]})
    kept = [
        event
        for event in history.all["disk"]
        if event["action"] != "join" and event["t"] < are_met_until(history)
    ]
    counts["disk faults within the conditions for values"] = len(kept)
    counts["starts of an application without floors"] = sum(
        not each["floors_from"] for each in history.all["start"]
    )
    counts["saved writes"] = len(saved)
    counts["saved bytes"] = sum(write.size for write in saved)
    counts["saved bytes, largest record"] = max((write.size for write in saved), default=0)
    counts["replication waits that succeeded"] = sum(write.replicated is not None for write in saved)
    for name, count in sorted(counts.items()):
        print(f"{count:>12,}  {name}")
    for promise, count in sorted(Counter(finding.promise for finding in findings).items()):
        print(f"\n{promise}: {count} violations")
        for finding in [finding for finding in findings if finding.promise == promise][:_SHOWN]:
            print(f"  {finding.text}")
    print(f"\n{len(findings)} violations" if findings else "\nEvery promise that was checked holds.")
