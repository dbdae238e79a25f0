"""Tasks, and the answers to claims on them. An answer is true if the request worked."""

import math
from collections.abc import Awaitable
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal, TypeVar

from . import rille_pb2 as proto
from ._connection import Connection
from ._errors import Error

# The seconds that a call whose time is up waits for its node to say why. The node may be frozen.
_REASON = 0.2
_UNKNOWN = "the node's answer has no known outcome; is it of another version?"

T = TypeVar("T")

State = Literal["free", "held", "unconfirmed", "completed", "closed"]

_STATES: dict[int, State] = {
    proto.Task.STATE_FREE: "free",
    proto.Task.STATE_HELD: "held",
    proto.Task.STATE_UNCONFIRMED: "unconfirmed",
    proto.Task.STATE_COMPLETED: "completed",
}


@dataclass(frozen=True)
class Task:
    """What a node has learned of a task."""

    name: str
    state: State
    """Only a watch gives "closed"."""
    node: str | None
    """The node that holds it, or has completed it."""
    fence: int
    """The fencing number of its newest known grant."""


@dataclass(frozen=True)
class Granted:
    """The task is this node's. `fence` is higher than that of every earlier grant of the task."""

    fence: int


@dataclass(frozen=True)
class Picked:
    """This one of the tasks of `claim_any` is this node's. `fence` is as in `Granted`."""

    task: str
    fence: int


@dataclass(frozen=True)
class Done:
    """The release or completion has a majority, or the task to take away was free."""


@dataclass(frozen=True)
class Saved:
    """The node has the release or completion on its disk, and repeats it until a majority has answered."""


@dataclass(frozen=True)
class Revoked:
    """The grant with the number `fence` has ended. `node` believes otherwise until it is next in range."""

    node: str
    fence: int


class _No:
    def __bool__(self) -> Literal[False]:
        return False


@dataclass(frozen=True)
class Refused(_No):
    """Another node held the task at some moment during the call."""

    holder: str


@dataclass(frozen=True)
class AlreadyCompleted(_No):
    """The task was completed earlier."""

    by: str


@dataclass(frozen=True)
class NotHolder(_No):
    """This node does not hold the task that it tried to release or complete."""


@dataclass(frozen=True)
class NoneFree(_No):
    """Each task of `claim_any` was another node's, completed or closed at some moment during the call."""


@dataclass(frozen=True)
class GivenUp(_No):
    """The claim's time is up, or the node is stopping. The node ends any grant that the call makes."""


@dataclass(frozen=True)
class Closed(_No):
    """The team has forgotten the task, and never grants it again."""


@dataclass(frozen=True)
class StillHeld(_No):
    """The prefix stays open, since `holder` holds `task`."""

    task: str
    holder: str
    fence: int


Outcome = Granted | Done | Saved | Refused | AlreadyCompleted | NotHolder | GivenUp | Closed
Choice = Picked | NoneFree | GivenUp
RevokeOutcome = Revoked | Outcome


def tasks_from(message: proto.Tasks) -> list[Task]:
    return [Task(task.name, _STATES[task.state], task.node or None, task.fence) for task in message.tasks]


def outcome_from(message: proto.Outcome) -> Outcome:
    match message.kind:
        case proto.Outcome.KIND_GRANTED:
            return Granted(message.fence)
        case proto.Outcome.KIND_REFUSED:
            return Refused(message.node)
        case proto.Outcome.KIND_ALREADY_COMPLETED:
            return AlreadyCompleted(message.node)
        case proto.Outcome.KIND_DONE:
            return Done()
        case proto.Outcome.KIND_SAVED:
            return Saved()
        case proto.Outcome.KIND_NOT_HOLDER:
            return NotHolder()
        case proto.Outcome.KIND_CLOSED:
            return Closed()
        case proto.Outcome.KIND_GIVEN_UP:
            return GivenUp()
    raise Error(_UNKNOWN)


def choice_from(message: proto.Outcome) -> Choice:
    match message.kind:
        case proto.Outcome.KIND_GRANTED:
            return Picked(message.task, message.fence)
        case proto.Outcome.KIND_NONE_FREE:
            return NoneFree()
        case proto.Outcome.KIND_GIVEN_UP:
            return GivenUp()
    raise Error(_UNKNOWN)


def closing_from(message: proto.Outcome) -> Done | StillHeld:
    match message.kind:
        case proto.Outcome.KIND_DONE:
            return Done()
        case proto.Outcome.KIND_REFUSED:
            return StillHeld(message.task, message.node, message.fence)
    raise Error(_UNKNOWN)


def within_us(within: float | None) -> int | None:
    """A time that has passed counts as 0."""
    if within is not None and math.isnan(within):
        raise ValueError("`within` is a number of seconds, not nan")
    return None if within is None else int(min(max(within, 0) * 1e6, 2**63))


def revoke_outcome_from(message: proto.Outcome) -> RevokeOutcome:
    is_revoked = message.kind == proto.Outcome.KIND_REVOKED
    return Revoked(message.node, message.fence) if is_revoked else outcome_from(message)


async def explained(connection: Connection, request: str, subject: str, call: Awaitable[T]) -> T:
    """Names the missing nodes if a call that needs a majority times out. The texts are as in status."""
    try:
        return await call
    except TimeoutError:
        claims = []
        with suppress(Error, TimeoutError):
            status = await connection.call(
                "GetStatus", proto.Empty(), proto.Status, timeout=_REASON, once=True
            )
            claims = [it for it in status.pending_claims if (it.request, it.subject) == (request, subject)]
        if not claims:
            raise
    claim = claims[-1]
    nodes = f" (waiting for {', '.join(claim.waiting_for)})" if claim.waiting_for else ""
    fate = "stands, across restarts too" if claim.is_saved else "is not saved, so a restart may forget it"
    raise TimeoutError(f"no majority has answered in time: {claim.reason}{nodes}. The request {fate}")
