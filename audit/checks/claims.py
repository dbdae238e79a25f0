"""P7: one holder at a time, rising fencing numbers, true refusals, and no answer without a majority."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .. import team
from ..history import Finding, History, answered
from ..record import Event

_IN_FLIGHT = 0.2
"""How long before or after a silence a frame may still have passed."""


@dataclass
class _Tenure:
    """A time in which a node surely held a task: from a grant until it first asked to be rid of it."""

    node: str
    fence: int
    asked: float
    start: float
    end: float = math.inf


def check(history: History) -> Iterator[Finding]:
    yield from _assumption(history)
    yield from _retired(history)
    tasks: defaultdict[str, list[Event]] = defaultdict(list)
    for call in history.all["task"]:
        tasks[call["task"]].append(call)
    for name, calls in tasks.items():
        for text in _Task(history, name, calls).objections():
            yield Finding("P7", f"task {name}: {text}")
    for call in history.all["task"] + history.all["mine"] + history.all["retire"]:
        if "answer" in call and "error" not in call["answer"]:
            history.counts[f"claim calls answered {call['answer'].get('outcome', call['what'])}"] += 1
            retired = sum(retirement["t"] < answered(call) for retirement in history.retirements.values())
            voters = len(history.nodes) - (0 if call["what"] == "retire" else retired)
            if 2 * len(_within_reach(history, call)) <= voters:
                yield Finding("P7", f"{_describe(call)} without a majority in reach")


def _assumption(history: History) -> Iterator[Finding]:
    """Faults that are injected by hand can outrun recovery, and the run then says nothing about P7."""
    lost: set[str] = set()
    recovering: set[str] = set()
    for event in history.events:
        if event["what"] == "disk":
            lost = (lost if recovering else set()) | {event["node"]}
            recovering.add(event["node"])
            if len(lost) > team.DISK_FAULTS:
                yield Finding("assumption", f"{sorted(lost)} lost their disks before all had recovered")
        elif event["what"] == "status" and event["voting"]:
            recovering.discard(event["node"])


def _retired(history: History) -> Iterator[Finding]:
    """A node that has said that it is retired never gives another answer."""
    calls = [call for call in history.all["task"] + history.all["mine"] if "answer" in call]
    for dead in history.retirements:
        own = [call for call in calls if call["node"] == dead]
        knew = min(
            (answered(call) for call in own if call["answer"].get("error") == "Retired"), default=math.inf
        )
        for call in own:
            if call["t"] > knew and "error" not in call["answer"]:
                yield Finding("P7", f"{_describe(call)}, though it had said that it was retired")


def _describe(call: Event) -> str:
    answer = {
        name: value for name, value in call["answer"].items() if name in ("outcome", "fence", "holder", "by")
    }
    return f"{call['node']}'s {call.get('request', call['what'])} at {call['t']:.3f} was answered {answer}"


def _outcome(call: Event) -> str | None:
    outcome: str | None = call.get("answer", {}).get("outcome")
    return outcome


def _within_reach(history: History, call: Event) -> set[str]:
    """The nodes whose frames could have come to the caller during the call, over any number of hops."""
    cut = {
        (silence["sender"], silence["node"])
        for silence in history.all["silence"]
        if silence["since"] + _IN_FLIGHT < call["t"] and answered(call) < silence["t"] - _IN_FLIGHT
    }
    reach = [call["node"]]
    for listener in reach:
        reach += [node for node in history.nodes if node not in reach and (node, listener) not in cut]
    return set(reach)


class _Task:
    def __init__(self, history: History, name: str, calls: list[Event]) -> None:
        self._history = history
        self._name = name
        self._calls = calls
        self._error = history.clock_error
        self._tenures: list[_Tenure] = []
        self._chances: defaultdict[str, list[list[float]]] = defaultdict(list)
        """For each node, the times in which it may have held the task."""
        for node in history.nodes:
            self._follow(node)
        self._tenures.sort(key=lambda tenure: tenure.start)

    def _follow(self, node: str) -> None:
        retirement = self._history.retirements.get(node)
        tenure: _Tenure | None = None
        chances = self._chances[node]
        for call in (call for call in self._calls if call["node"] == node):
            outcome = _outcome(call)
            if call["request"] == "claim" and not (chances and chances[-1][1] == math.inf):
                chances.append([call["t"], math.inf])
            if call["request"] != "claim" and tenure:
                tenure.end, tenure = min(tenure.end, call["t"]), None
            if outcome == "Granted" and not (tenure and tenure.fence == call["answer"]["fence"]):
                end = retirement["t"] if retirement else math.inf
                tenure = _Tenure(node, call["answer"]["fence"], call["t"], answered(call), end)
                self._tenures.append(tenure)
            elif outcome not in (None, "Granted") and chances:
                chances[-1][1] = min(chances[-1][1], answered(call))
        for chance in chances if retirement else []:
            chance[1] = min(chance[1], answered(retirement or {}))

    def objections(self) -> Iterator[str]:
        for earlier, later in itertools.combinations(self._tenures, 2):
            yield from self._compare(earlier, later)
        completed = [call for call in self._calls if call["request"] == "complete"]
        done = min((answered(call) for call in completed if _outcome(call) == "Done"), default=math.inf)
        for call in self._calls:
            if _outcome(call) and not self._is_true(call, completed, done):
                yield _describe(call)
        for call in self._history.all["mine"]:
            if "tasks" in call.get("answer", {}):
                fence, tenure = call["answer"]["tasks"].get(self._name), self._tenure_throughout(call)
                if (tenure and fence != tenure.fence) or (
                    fence and not self._may_have_held(call["node"], call)
                ):
                    yield f"{call['node']}'s own tasks at {call['t']:.3f} list it with fence {fence}"

    def _compare(self, earlier: _Tenure, later: _Tenure) -> Iterator[str]:
        if earlier.node == later.node:
            # After a release whose outcome is unknown, the same grant may be given again.
            released = any(
                call["node"] == later.node and earlier.start < call["t"] < later.asked and _outcome(call)
                for call in (self._calls if later.fence == earlier.fence else [])
                if call["request"] != "claim"
            )
            if later.fence < earlier.fence or released:
                yield f"the fence did not rise from {earlier} to {later}"
        elif later.fence == earlier.fence or later.start + self._error < min(earlier.end, later.end):
            yield f"granted twice: {earlier} and {later}"
        elif earlier.start + self._error < later.asked and later.fence < earlier.fence:
            yield f"the fence fell from {earlier} to {later}"

    def _is_true(self, call: Event, completed: list[Event], done: float) -> bool:
        node, answer, held = call["node"], call["answer"], self._tenure_at(call)
        if done + self._error < call["t"] and answer["outcome"] in ("Granted", "Refused"):
            return False
        match answer["outcome"]:
            case "Granted":
                return self._may_have_held(node, call) and (not held or held.fence == answer["fence"])
            case "Refused":
                return not held and answer["holder"] != node and self._may_have_held(answer["holder"], call)
            case "AlreadyCompleted":
                asked = [each["t"] for each in completed if each["node"] == answer["by"]]
                return bool(min(asked, default=math.inf) < answered(call) + self._error)
            case "NotHolder":
                return not held
        repeated = call["request"] == "complete" and any(
            each["node"] == node for each in completed if each is not call
        )
        return repeated or self._may_have_held(node, call)

    def _tenure_at(self, call: Event) -> _Tenure | None:
        """The caller's sure tenure when it called, unless its retirement may have ended that."""
        retirement = self._history.retirements.get(call["node"])
        if retirement and retirement["t"] < answered(call) + self._error:
            return None
        mine = (tenure for tenure in self._tenures if tenure.node == call["node"])
        return next((tenure for tenure in mine if tenure.start < call["t"] <= tenure.end), None)

    def _tenure_throughout(self, call: Event) -> _Tenure | None:
        tenure = self._tenure_at(call)
        return tenure if tenure and answered(call) < tenure.end else None

    def _may_have_held(self, node: str, call: Event) -> bool:
        start, end = call["t"] - self._error, answered(call) + self._error
        return any(since <= end and start <= until for since, until in self._chances[node])
