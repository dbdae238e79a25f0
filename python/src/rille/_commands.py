"""Commands: requests to one robot, with a deadline and a reply."""

import math
import secrets
import threading
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Generic, TypeVar

from . import _clock
from . import rille_pb2 as proto
from ._blocking_transport import BlockingTransport
from ._connection import Connection, Deadline, in_order
from ._errors import Error, Invalid, NodeDown, NotRun, OutcomeUnknown, Overtaken
from ._records import Receipt
from ._transport import Stream
from ._wire import Broken
from ._writes import Payload, now_us

# How many seconds the node keeps one request for a command open.
_WAIT = 10.0
# The seconds beyond the client's patience that a frozen node is given to save a command without a timeout.
_SAVING = 10.0
# The seconds beyond a reader's timeout that it is given to end the wait.
_GRACE = 2.0
# The seconds after a command's deadline that the node is given to say that it has not run.
_VERDICT = 0.2

Saved = TypeVar("Saved")
Saving = Coroutine[Any, Any, Receipt]
Write = Callable[[str, str, Payload], Saving]


@dataclass(frozen=True)
class Request(Generic[Saved]):
    """A command, as its addressee gets it."""

    caller: str
    payload: bytes
    deadline: float
    """The end of the caller's timeout or of the type's expiry, in seconds of `time.CLOCK_BOOTTIME`."""
    reply: Callable[[Payload], Saved] = field(repr=False, compare=False)
    """Saves the reply, as `write` does. With an `AsyncClient`, await it."""
    may_have_run: bool = False
    """Both nodes have restarted since the call. If both were restored unannounced, it may have run before."""


class Reply(bytes):
    """The reply to a command."""

    may_be_cut = False
    """The server could not tell whether more was to come, as when `rille serve`'s program has left a job."""


async def _send_in_line(
    connection: Connection, command: proto.NewCommand, deadline: Deadline, owner: ExitStack
) -> tuple[bytes, Stream]:
    """Has the node save a client's commands in the order of their calls."""
    line, place = connection.state.line, object()
    # A signal handler must not wait for the call that it has interrupted.
    caller = threading.get_ident() if isinstance(connection.transport, BlockingTransport) else place

    def stamped(sent_us: int | None) -> proto.NewCommand:
        request = proto.NewCommand(sent_us=sent_us)
        request.MergeFrom(command)
        for other, (earlier, its_caller) in line.copy().items():
            if other is place:
                break
            # A call whose event loop has stopped stays in the line beyond its time.
            is_over = 0 < earlier.given_up_us <= now_us()
            if (
                (earlier.kind, earlier.to) == (command.kind, command.to)
                and its_caller != caller
                and not is_over
            ):
                request.follows_us = earlier.called_us
        return request

    try:
        line[place] = command, caller
        while True:
            with suppress(Overtaken):
                return await in_order(
                    partial(connection.open_once, "CallCommand", owner), stamped, deadline.left()
                )
    finally:
        line.pop(place, None)


async def call(connection: Connection, kind: str, to: str, payload: Payload, timeout: float | None) -> Reply:
    if timeout is not None and not timeout >= 0:
        raise Invalid(f"a timeout cannot be {timeout}")
    command = proto.NewCommand(kind=kind, to=to, payload=bytes(memoryview(payload)), called_us=now_us())
    if (limit := Deadline(timeout).left()) is not None:
        command.timeout_us = int(limit * 1e6)
    saving = Deadline(connection.patience + _SAVING if timeout is None else timeout).left()
    if saving is not None:
        command.given_up_us = command.called_us + int(saving * 1e6)
    silence = OutcomeUnknown(f"{to} has not replied in time, and may or may not have got the command")
    try:
        # Wherever a signal interrupts this, the call ends, which withdraws the command.
        with ExitStack() as owner:
            first, progress = await _send_in_line(connection, command, Deadline(saving), owner)
            reply = await _await_reply(connection, proto.CommandProgress.FromString(first).sent, progress)
    except TimeoutError:
        raise silence from None
    if reply.HasField("payload"):
        answer = Reply(reply.payload)
        answer.may_be_cut = reply.may_be_cut
        if reply.HasField("expires_us") and _clock.now() >= _clock.earliest(reply.expires_us, reply):
            raise OutcomeUnknown(f"the reply of {to} has expired before this program could take it")
        return answer
    if reply.was_not_run:
        raise NotRun(f"the command has not run: {to} has not replied in time, and has not taken it")
    raise silence


async def _await_reply(
    connection: Connection, sent: proto.SentCommand, progress: Stream
) -> proto.CommandReply:
    def left() -> float:
        return max(0, sent.deadline_us - now_us()) / 1e6

    with suppress(Broken, Error):
        if last := await progress.read(Deadline(left() + _VERDICT).left()):
            return proto.CommandProgress.FromString(last).reply
    while left():
        try:
            return await connection.call("AwaitReply", sent, proto.CommandReply, timeout=left() + _VERDICT)
        except (NodeDown, TimeoutError):
            continue
        except Error as refusal:  # It would pass for a command that was never sent.
            raise OutcomeUnknown(
                f"the command was sent, but the wait for its reply failed: {refusal}"
            ) from None
    raise TimeoutError


class AsyncRequests:
    """An asynchronous iterator of the commands for this node, for one reader at a time."""

    def __init__(self, connection: Connection, kind: str, write: Write) -> None:
        self._connection = connection.separate()
        self._kind = kind
        self._write = write

    async def next(self, timeout: float | None = None) -> Request[Saving] | None:
        """The next command, or None once this is closed. A `TimeoutError` loses none. A cancellation can."""
        deadline = Deadline(timeout)
        while True:
            left = deadline.left()
            try:
                taken = await self._take(_WAIT if left is None else min(max(left, 0.001), _WAIT), deadline)
            except Invalid:
                if self._connection.closed:  # By another thread or task.
                    return None
                raise
            command = taken.command
            end = _clock.earliest(command.deadline_us, command)
            if _clock.now() < end:
                reply = partial(self._write, self._kind, command.reply_key)
                return Request(command.caller, command.payload, end, reply, command.may_have_run)
            if deadline.left() == 0:
                raise TimeoutError("no command has come in time")

    async def close(self) -> None:
        """Ends it, also for a reader that waits in another thread or task."""
        await self._connection.close()

    async def _start(self) -> None:
        try:
            await self._take(0, Deadline(None))
        except BaseException:
            await self.close()
            raise
        self._connection.patience = math.inf

    async def _take(self, wait: float, deadline: Deadline) -> proto.TakenCommand:
        """The node ends the wait, unless it is frozen. A timeout could drop a command on its way."""
        unanswered = self._connection.state.tickets
        try:
            ticket = unanswered.pop()
        except IndexError:
            ticket = secrets.randbits(64)
        message = proto.TakeCommandRequest(kind=self._kind, wait_us=int(wait * 1e6), ticket=ticket)
        connection, left = self._connection, deadline.left()
        limit = Deadline(None if left is None else left + _GRACE)
        if left is not None:
            message.given_up_us = now_us() + int((left + _GRACE) * 1e6)
        request = message.SerializeToString()
        try:
            answer = await connection.retry(
                lambda: connection.transport.call("TakeCommand", request, limit.left()), deadline
            )
        except BaseException:
            unanswered.append(ticket)
            raise
        return proto.TakenCommand.FromString(answer)

    def __aiter__(self) -> "AsyncRequests":
        return self

    async def __anext__(self) -> Request[Saving]:
        if (request := await self.next()) is None:
            raise StopAsyncIteration
        return request

    async def __aenter__(self) -> "AsyncRequests":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
