"""The connection to a node, and when a call is tried again."""

import contextlib
import math
import os
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from google.protobuf.message import Message

from ._errors import Error, Invalid, NodeDown, OutcomeUnknown, Overtaken, TooLarge
from ._transport import Stream, Transport
from ._wire import Broken, Crowded, NotSent, socket_of
from ._writes import now_us
from .rille_pb2 import NewCommand

_MAX_REQUEST_BYTES = 17 << 20
# The pause between tries, in seconds.
_RETRY_PAUSE = 0.05
# A try that lasted this many seconds had reached the node, so its failure starts a new outage, if any: the
# node may only have given up on a reply that was not being read.
_WAS_CONNECTED = 1.0
# A timeout of more seconds than this is none.
_FOR_EVER = 1e8
# After this many tries a call goes without its time, or a busy writer of one of its keys could hold it up.
_TIMED_TRIES = 3

T = TypeVar("T")
M = TypeVar("M", bound=Message)


class Deadline:
    """The end of a caller's `timeout`."""

    def __init__(self, timeout: float | None) -> None:
        self._end = math.inf if timeout is None or timeout > _FOR_EVER else time.monotonic() + timeout

    def left(self) -> float | None:
        return None if self._end == math.inf else max(0.0, self._end - time.monotonic())


def _check_size(size: int) -> None:
    """Refuses an oversized request before it is sent, while its outcome is still known."""
    if size > _MAX_REQUEST_BYTES:
        raise TooLarge(f"the request has {size} bytes; a record may have 16 MiB, and a batch 17 MiB")


class _ProcessState:
    """All of a connection that belongs to one process. A child of `fork` starts anew."""

    def __init__(self, transport: Transport) -> None:
        self.process, self.transport = os.getpid(), transport
        self.line: dict[object, tuple[NewCommand, object]] = {}
        """The commands that the node has yet to save, in the order of their calls, each with its caller."""
        self.tickets: list[int] = []
        """Those of failed requests for a command. Two open requests with one ticket would both get it."""


class Connection:
    def __init__(self, node: Path, patience: float, transport: type[Transport]) -> None:
        """`node` is a socket or a node's directory, and need not exist yet."""
        self._node = node
        self.patience = patience
        self._state = _ProcessState(transport(node))
        self.closed = False

    @property
    def state(self) -> _ProcessState:
        if self.is_inherited():
            self._state = _ProcessState(type(self._state.transport)(self._node))
        return self._state

    @property
    def transport(self) -> Transport:
        return self.state.transport

    def is_inherited(self) -> bool:
        """Whether this is a child of `fork`, and the connection its parent's."""
        return self._state.process != os.getpid()

    def separate(self) -> "Connection":
        return Connection(self._node, self.patience, type(self._state.transport))

    async def call(
        self,
        method: str,
        request: Message | bytes,
        reply: type[M],
        *,
        timeout: float | None = None,
        once: bool = False,
    ) -> M:
        """Makes a call. With `once`, it is not repeated if the node may have acted on it."""
        deadline = Deadline(timeout)
        sent = request if isinstance(request, bytes) else request.SerializeToString()
        _check_size(len(sent))
        answer = await self.retry(lambda: self.transport.call(method, sent, deadline.left()), deadline, once)
        return reply.FromString(answer)

    async def open_once(
        self, method: str, owner: contextlib.ExitStack, request: Message, *, timeout: float | None
    ) -> tuple[bytes, Stream]:
        """Waits for the first message of a streaming call that is not safe to repeat. `owner` ends it."""
        deadline = Deadline(timeout)
        _check_size(request.ByteSize())

        async def attempt() -> tuple[bytes, Stream]:
            stream = self.transport.stream(method, request, owner)
            if (first := await stream.read(deadline.left())) is None:
                raise OutcomeUnknown("the client was closed, so the call may or may not have taken effect")
            return first, stream

        return await self.retry(attempt, deadline, once=True)

    async def call_in_order(
        self,
        method: str,
        request: Callable[..., Message | bytes],
        reply: type[M],
        *,
        timeout: float | None = None,
        once: bool,
    ) -> M:
        return await in_order(partial(self.call, method, reply=reply, once=once), request, timeout)

    async def retry(self, attempt: Callable[[], Awaitable[T]], deadline: Deadline, once: bool = False) -> T:
        """Tries again while the node is down and patience lasts."""
        down_since = time.monotonic()
        while not self.closed:
            started = time.monotonic()
            try:
                return await attempt()
            except Broken as failure:
                cause, was_sent = str(failure), not isinstance(failure, NotSent)
                is_there = isinstance(failure, Crowded)
            if once and was_sent:
                raise OutcomeUnknown(
                    f"the node went away, so the call may or may not have taken effect: {cause}"
                )
            if self.closed:
                break
            now = time.monotonic()
            if is_there or now - started >= _WAS_CONNECTED:
                down_since = now
            elif now - down_since >= self.patience:
                raise NodeDown(f"no node answers at {socket_of(self._node)}: {cause}")
            if deadline.left() == 0:
                raise TimeoutError(f"no node has answered at {socket_of(self._node)} in time")
            await self.transport.sleep(_RETRY_PAUSE)
        raise Invalid("this client or stream is closed")

    async def close(self) -> None:
        self.closed = True
        if not self.is_inherited():
            self._state.transport.close()


async def in_order(
    call: Callable[..., Awaitable[T]], request: Callable[..., Message | bytes], timeout: float | None
) -> T:
    """Makes a call that carries the time of its sending, and again if a later one has overtaken it."""
    deadline = Deadline(timeout)
    for _ in range(_TIMED_TRIES):
        with contextlib.suppress(Overtaken):
            return await call(request(sent_us=now_us()), timeout=deadline.left())
    return await call(request(sent_us=None), timeout=deadline.left())


async def repeated(call: Callable[..., Awaitable[M]], timeout: float | None, *final: type[Error]) -> M:
    """Repeats a call that a restart has cut off. That may yet take effect, so only `final` refusals stand."""
    deadline = Deadline(timeout)
    try:
        return await call(timeout=deadline.left(), once=True)
    except OutcomeUnknown as doubt:
        try:
            return await call(timeout=deadline.left(), once=False)
        except Error as refusal:
            if isinstance(refusal, final):
                raise
            raise OutcomeUnknown(f"{doubt}; its repeat ended so: {refusal}") from refusal
