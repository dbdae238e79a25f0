"""Hosts whose clocks differ are checked as if they had one."""

import json
from pathlib import Path

import pytest

from .. import record, report
from ..record import Event
from .story import NODES, WARNING, Story

AHEAD = {"a": 0.0, "b": 0.3, "c": -0.3}


def _on_the_clock_of(node: str, event: Event) -> Event:
    return event | {name: event[name] + AHEAD[node] for name in ("t", "asked", "expires") if name in event}


def _broken(story: Story, directory: Path) -> set[str]:
    for node in NODES:
        events = [{"what": "format", "t": 99.0, "node": node, "version": record.FORMAT, "clock": node}]
        events += [event for event in story.events if event["node"] == node]
        lines = (json.dumps(_on_the_clock_of(node, event)) + "\n" for event in events)
        (directory / f"{node}.jsonl").write_text("".join(lines))
    _, findings = report.judge([directory], clock_error=0.02, deadline=True)
    return {finding.promise for finding in findings}


def _exchange_beacons(story: Story, one: str, other: str) -> None:
    for listener, sender in [(one, other), (other, one)]:
        for delay in (0.001, 0.2):
            story.note(listener, "lag", of=sender, seconds=delay + AHEAD[listener] - AHEAD[sender])


@pytest.mark.parametrize(
    ("has_beacons", "slow", "broken"),
    [(True, "", set()), (True, "c", {"P6"}), (False, "", {"P5", "P6"})],
)
def test_an_offset_neither_makes_nor_hides_a_finding(
    story: Story, tmp_path: Path, has_beacons: bool, slow: str, broken: set[str]
) -> None:
    if has_beacons:
        _exchange_beacons(story, "a", "b")
        _exchange_beacons(story, "b", "c")
    warning = story.write("a", WARNING)
    for node in sorted(NODES, key=lambda node: node == slow):
        story.now += 0.6 * (node == slow)
        story.deliver(node, warning)
    story.now += 1
    story.finish()
    assert _broken(story, tmp_path) == broken


def test_drift_beyond_the_stated_error_is_refused(story: Story, tmp_path: Path) -> None:
    _exchange_beacons(story, "a", "b")
    story.note("b", "lag", of="a", seconds=AHEAD["b"] - 0.1)
    with pytest.raises(ValueError, match=r"drifted by 0\.0[45]"):
        _broken(story, tmp_path)
