"""P7: one holder at a time, rising fencing numbers, true refusals, and no answer without a majority."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .. import team
from ..history import Finding, History, answered
from ..record import Event
from .endings import may_be_dropped

_IN_FLIGHT = 0.2
"""How long before or after a silence a frame may still have passed."""
_STOPPING = 1.0
"""How long a node that stops may go on answering."""


@dataclass
class _Tenure:
    """A time in which a node surely held a task: from a grant until it first asked to be rid of it."""

    node: str
    fence: int
    asked: float
    start: float
    taken: float
    """When an operator first asked for something that may have ended it."""
    end: float


def check(history: History) -> Iterator[Finding]:
    yield from _assumption(history)
    yield from _retired(history)
    for event in history.all["clone's claim"]:
        history.counts[f"claims of a clone ending in {event['outcome']}"] += 1
        if event["outcome"] == "Granted":
            yield Finding("P7", f"a clone of {event['node']} was granted {event['task']} at {event['t']:.3f}")
    tasks: defaultdict[str, list[Event]] = defaultdict(list)
    for call in history.all["task"] + history.all["revoke"]:
        tasks[call["task"]].append(call)
    for name, calls in tasks.items():
        for text in _Task(history, name, calls).objections():
            yield Finding("P7", f"task {name}: {text}")
    for call in itertools.chain(*(history.all[it] for it in ("task", "mine", "revoke", "retire", "close"))):
        if "answer" in call and "error" not in call["answer"]:
            history.counts[f"claim calls answered {call['answer'].get('outcome', call['what'])}"] += 1
            if _outcome(call) in ("Saved", "GivenUp", "Closed") or _may_know_of_closing(history, call):
                continue
            # A retirement itself needs a majority of the roster before it.
            others = [each for each in history.retirements.values() if each is not call]
            retired = sum(each["t"] < answered(call) for each in others)
            added = sum(answered(each) < call["t"] for each in history.additions.values())
            if 2 * len(_within_reach(history, call)) <= len(history.founders) + added - retired:
                yield Finding("P7", f"{_describe(call)} without a majority in reach")


def _may_know_of_closing(history: History, call: Event) -> bool:
    """A node needs no majority to say that a prefix is closed already."""
    others = history.closings(call["prefix"]) if call["what"] == "close" else []
    return any(each is not call and each["t"] < answered(call) for each in others)


def _assumption(history: History) -> Iterator[Finding]:
    """Faults that are injected by hand can outrun recovery, and the run then says nothing about P7."""
    lost: set[str] = set()
    recovering: set[str] = set()
    for event in history.events:
        if event["what"] == "disk" and event["action"] != "join":
            lost = (lost if recovering else set()) | {event["node"]}
            recovering.add(event["node"])
            if len(lost) > team.DISK_FAULTS:
                yield Finding("assumption", f"{sorted(lost)} lost their disks before all had recovered")
        elif event["what"] == "status" and event["voting"]:
            recovering.discard(event["node"])


def _retired(history: History) -> Iterator[Finding]:
    """A node that has said that it is retired gives no other answer, except that a name is closed."""
    calls = [call for call in history.all["task"] + history.all["mine"] if "answer" in call]
    for dead in history.retirements:
        own = [call for call in calls if call["node"] == dead]
        knew = min(
            (answered(call) for call in own if call["answer"].get("error") == "Retired"), default=math.inf
        )
        for call in own:
            if (
                call["t"] > knew
                and "error" not in call["answer"]
                and call["answer"].get("outcome") != "Closed"
            ):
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
    reach, members = [call["node"]], history.members(answered(call))
    for listener in reach:
        reach += [node for node in members if node not in reach and (node, listener) not in cut]
    return set(reach)


class _Task:
    def __init__(self, history: History, name: str, calls: list[Event]) -> None:
        self._history = history
        self._name = name
        self._calls = [call for call in calls if call["what"] == "task"]
        self._revokes = [call for call in calls if call["what"] == "revoke"]
        self._error = history.clock_error
        granted = [(call, call["answer"]["fence"]) for call in self._calls if _outcome(call) == "Granted"]
        listed = [(call, call.get("answer", {}).get("tasks", {}).get(name)) for call in history.all["mine"]]
        self._told = sorted(granted + [each for each in listed if each[1]], key=lambda each: each[0]["t"])
        """The answers that gave a holder its fence."""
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
                fence = call["answer"]["fence"]
                if tenure and self._is_renewed(tenure, fence, call):
                    tenure.end = min(tenure.end, call["t"])
                taken = min(retirement["t"] if retirement else math.inf, self._revoked_from(call))
                tenure = _Tenure(node, fence, call["t"], answered(call), taken, end=taken)
                self._tenures.append(tenure)
            if outcome == "Granted":
                chances[-1][1] = max(answered(call), self._revoked_by(call["answer"]["fence"]))
            elif outcome not in (None, "Granted", "Saved", "GivenUp") and chances:
                chances[-1][1] = min(chances[-1][1], answered(call))
        for chance in chances if retirement else []:
            chance[1] = min(chance[1], answered(retirement or {}))

    def _is_renewed(self, tenure: _Tenure, fence: int | None, call: Event) -> bool:
        """After a reboot, a machine that cannot be told from a copy gets a higher number."""
        is_higher = fence is not None and fence > tenure.fence
        return is_higher and self._history.renews(tenure.node, tenure.asked, answered(call))

    def _revoked_from(self, grant: Event) -> float:
        """The first call that may have ended this grant. One with a fence may have been repeated."""
        times, fence = [math.inf], grant["answer"]["fence"]
        for call in self._revokes:
            named = call["fence"] or call.get("answer", {}).get("fence")
            if named is None:
                may_have = _outcome(call) is None
            else:
                may_have = named == fence or self._may_end_renewal(call, named, grant)
            times += [call["t"]] * may_have
        return min(times)

    def _may_end_renewal(self, call: Event, named: int, grant: Event) -> bool:
        """A renewed fence lies between its grant's and the next holder's, and the caller has seen it."""
        node, fence = grant["node"], grant["answer"]["fence"]
        if not self._history.renews(node, grant["t"], answered(call)) or call.get("unseen"):
            return False
        later = (told for each, told in self._told if each["node"] != node and told > fence)
        is_refused = _outcome(call) not in (None, "Revoked", "Done")
        is_its = call.get("answer", {}).get("node", node) == node
        return is_its and not is_refused and fence < named < min(later, default=math.inf)

    def _renewals(self, node: str) -> Iterator[str]:
        """From one answer to the next, a holder's fence rises with a renewal, and only then."""
        told = [(call, fence) for call, fence in self._told if call["node"] == node]
        for (first, old), (second, new) in itertools.pairwise(told):
            history, tenure = self._history, self._tenure_throughout(first)
            if new <= old and history.renews(node, answered(first), second["t"]):
                yield f"{node} still has fence {new} at {second['t']:.3f}, which a copy may have"
            elif (
                new != old
                and tenure
                and tenure is self._tenure_at(second)
                and (second["what"] == "task" or self._tenure_throughout(second))
                and not history.renews(node, first["t"], answered(second))
            ):
                yield f"{node}'s fence went from {old} to {new} at {second['t']:.3f}, with no renewal"

    def _revoked_by(self, fence: int) -> float:
        """When an operator was first told that this grant had ended."""
        revoked = (call for call in self._revokes if _outcome(call) == "Revoked")
        return min((answered(call) for call in revoked if call["answer"]["fence"] >= fence), default=math.inf)

    def _is_true_revocation(self, call: Event) -> bool:
        answer, named = call["answer"], call["fence"]
        if answer["outcome"] == "Revoked":
            holders = {tenure.node for tenure in self._tenures if tenure.fence == answer["fence"]}
            was_held = self._may_have_held(answer["node"], call) or (call["reopen"] and bool(holders))
            return named in (None, answer["fence"]) and holders <= {answer["node"]} and was_held
        if answer["outcome"] == "Refused" and not self._may_have_held(answer["holder"], call):
            return False
        # Whatever the answer, no grant within the call's terms is left, and "done" means that none at all is.
        return not any(
            tenure.start + self._error < call["t"]
            and answered(call) + self._error < tenure.end
            and (answer["outcome"] != "Refused" or named in (None, tenure.fence))
            for tenure in self._tenures
        ) and not any(
            _outcome(each) == "Granted"
            and answered(call) + self._error < each["t"]
            and each["answer"]["fence"] <= (call["fence"] or 0)
            # A fence that the caller has not seen may be that of a grant to come.
            and not call.get("unseen")
            for each in self._calls
        )

    def objections(self) -> Iterator[str]:
        for call in self._revokes:
            if _outcome(call) and not self._is_true_revocation(call):
                yield _describe(call)
        for earlier, later in itertools.combinations(self._tenures, 2):
            yield from self._compare(earlier, later)
        for node in self._history.nodes:
            yield from self._renewals(node)
        yield from self._closings()
        completed = [call for call in self._calls if call["request"] == "complete"]
        done = min((answered(call) for call in completed if _outcome(call) == "Done"), default=math.inf)
        for call in self._calls:
            if _outcome(call) and not self._is_true(call, completed, done):
                yield _describe(call)
        for call in self._history.all["mine"]:
            if "tasks" in call.get("answer", {}):
                fence, tenure = call["answer"]["tasks"].get(self._name), self._tenure_throughout(call)
                if (tenure and fence != tenure.fence and not self._is_renewed(tenure, fence, call)) or (
                    fence and not self._may_have_held(call["node"], call)
                ):
                    yield f"{call['node']}'s own tasks at {call['t']:.3f} list it with fence {fence}"

    def _closings(self) -> Iterator[str]:
        """A closing cuts no grant short, and none follows it."""
        for call in self._history.all["close"]:
            answer = call.get("answer", {})
            if answer.get("task") == self._name and not self._may_have_held(answer["holder"], call):
                yield _describe(call)
        closings = self._history.closings(self._name)
        done = min((answered(it) for it in closings if _outcome(it)), default=math.inf) + self._error
        for tenure in self._tenures:
            if done < tenure.end:
                yield f"it was closed during {tenure}"
        for call, _ in self._told:
            if done < call["t"]:
                yield f"{_describe(call)}, though it was closed"

    def _compare(self, earlier: _Tenure, later: _Tenure) -> Iterator[str]:
        if earlier.node == later.node:
            # After a release whose outcome is unknown, the same grant may be given again.
            released = any(
                call["node"] == later.node and earlier.start < call["t"] < later.asked and _outcome(call)
                for call in (self._calls if later.fence == earlier.fence else [])
                if call["request"] != "claim" and not may_be_dropped(self._history, call, later.start)
            )
            if later.fence < earlier.fence or released:
                yield f"the fence did not rise from {earlier} to {later}"
        elif later.fence == earlier.fence or later.start + self._error < min(earlier.end, later.end):
            yield f"granted twice: {earlier} and {later}"
        elif earlier.start + self._error < later.asked and later.start + self._error < earlier.end:
            yield f"granted twice, though perhaps revoked at once: {earlier} and {later}"
        elif earlier.start + self._error < later.asked and later.fence < earlier.fence:
            yield f"the fence fell from {earlier} to {later}"

    def _is_true(self, call: Event, completed: list[Event], done: float) -> bool:
        node, answer, held = call["node"], call["answer"], self._tenure_at(call)
        reopened = any(each["reopen"] and each["t"] < answered(call) + self._error for each in self._revokes)
        if done + self._error < call["t"] and answer["outcome"] in ("Granted", "Refused") and not reopened:
            return False
        is_closed = self._history.may_be_closed(self._name, answered(call))
        match answer["outcome"]:
            case "Closed":
                return is_closed and not self._tenure_throughout(call)
            case "Granted":
                if self._revoked_by(answer["fence"]) + self._error < call["t"]:
                    return False
                is_same = (
                    not held or held.fence == answer["fence"] or self._is_renewed(held, answer["fence"], call)
                )
                return self._may_have_held(node, call) and is_same
            case "Saved":
                # The task may have been taken away unheard.
                return not call["wait"] and any(since < call["t"] for since, _ in self._chances[node])
            case "Refused":
                return not held and answer["holder"] != node and self._may_have_held(answer["holder"], call)
            case "AlreadyCompleted":
                asked = [each["t"] for each in completed if each["node"] == answer["by"]]
                return bool(min(asked, default=math.inf) < answered(call) + self._error)
            case "Taken":
                is_done = is_closed or any(each["t"] < answered(call) + self._error for each in completed)
                others = (other for other in self._history.nodes if other != node)
                return not held and (is_done or any(self._may_have_held(other, call) for other in others))
            case "GivenUp":
                return bool(answered(call) + self._error > call["t"] + call["within"]) or self._is_stopped(
                    call
                )
            case "NotHolder" | "Untried":
                return not held
        repeated = call["request"] == "complete" and any(
            each["node"] == node for each in completed if each is not call
        )
        return repeated or self._may_have_held(node, call)

    def _is_stopped(self, call: Event) -> bool:
        """Whether the node may have stopped during the call, which gives its claims up."""
        history, node = self._history, call["node"]
        statuses = [each for each in history.all["status"] if each["node"] == node]
        before = {each.get("boot") for each in statuses if each["t"] < call["t"]}
        after = [each.get("boot") for each in statuses if each["t"] > answered(call) + _STOPPING][:1]
        return not before.intersection(after)

    def _tenure_at(self, call: Event) -> _Tenure | None:
        """The caller's sure tenure when it called, unless an operator may have ended that meanwhile."""
        until = answered(call) + self._error
        mine = (tenure for tenure in self._tenures if tenure.node == call["node"] and until < tenure.taken)
        return next((tenure for tenure in mine if tenure.start < call["t"] <= tenure.end), None)

    def _tenure_throughout(self, call: Event) -> _Tenure | None:
        tenure = self._tenure_at(call)
        return tenure if tenure and answered(call) < tenure.end else None

    def _may_have_held(self, node: str, call: Event) -> bool:
        start, end = call["t"] - self._error, answered(call) + self._error
        return any(since <= end and start <= until for since, until in self._chances[node])
