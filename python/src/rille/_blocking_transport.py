"""A transport whose coroutines block instead of suspending, so they run without an event loop.

Each open call has a connection to itself. So threads and signal handlers share no lock, and a call that is
interrupted anywhere ends with its connection.
"""

import math
import select
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from google.protobuf.message import Message

from ._transport import CLOSED, LATE, Stream
from ._wire import Broken, NotSent, Reply, Wire, call_frame

# How many connections are kept for later calls.
_IDLE = 8
# The numbers of a connection's own call, and of those beside it.
_OWN, _BESIDE = 0, 1
# A message that has begun to come is read on while it pauses for fewer seconds than this. Otherwise a
# reader that does not wait would get only a socket's worth of it in each turn.
_WITHIN_MESSAGE = 0.005
# `poll` takes no timeout of over 24 days.
_LONGEST_POLL = 3600.0


def _end_of(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def _wait(wire: Wire, end: float) -> int:
    """What the socket is ready for."""
    poll = select.poll()
    poll.register(wire.socket, select.POLLIN | (select.POLLOUT if wire.unsent else 0))
    while True:
        left = max(end - time.monotonic(), _WITHIN_MESSAGE if wire.is_within_message() else 0)
        if ready := poll.poll(min(left, _LONGEST_POLL) * 1000):
            return ready[0][1]
        if left < _LONGEST_POLL:
            raise TimeoutError(LATE)


def _advance(wire: Wire, ready: int) -> None:
    if ready & select.POLLOUT:
        wire.send_more()
    if ready & ~select.POLLOUT:
        wire.receive()


def _message_in(reply: Reply) -> bytes | None:
    if reply.error:
        raise reply.error
    return reply.message


class BlockingTransport:
    def __init__(self, node: Path) -> None:
        self._node = node
        self._idle: list[Wire] = []
        # The idle ones too, so that `close` misses none that is on its way to a call.
        self._wires: set[Wire] = set()
        self._is_closed = False

    def _connect(self) -> Wire:
        self._wires.add(wire := Wire(self._node))
        # Another thread may have found nothing to close.
        if self._is_closed:
            self._discard(wire)
        return wire

    def _discard(self, wire: Wire) -> None:
        wire.close()
        self._wires.discard(wire)

    async def call(self, method: str, request: bytes, timeout: float | None) -> bytes:
        if timeout == 0:
            raise TimeoutError(LATE)
        frame, end, wire = call_frame(_OWN, method, request), _end_of(timeout), None
        try:
            while not wire:
                try:
                    wire = self._idle.pop()
                except IndexError:
                    (wire := self._connect()).send(frame)
                    break
                try:
                    wire.send(frame)
                except NotSent:  # It has ended since its last call.
                    self._discard(wire)
                    wire = None
            while not wire.replies:
                _advance(wire, _wait(wire, end))
            reply = wire.replies.pop()
            if not wire.unsent and len(self._idle) < _IDLE:
                finished, wire = wire, None
                self._idle.append(finished)
        finally:
            if wire:
                self._discard(wire)
        return _message_in(reply) or b""

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        stream = _BlockingStream(self, wire := self._connect())
        if owner:
            owner.callback(stream.close)
        try:
            wire.send(call_frame(_OWN, method, request.SerializeToString()))
        except BaseException:
            stream.close()
            raise
        return stream

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def close(self) -> None:
        self._is_closed = True
        for wire in self._wires.copy():
            self._discard(wire)
        self._idle.clear()


class _BlockingStream:
    """The socket holds what has yet to be read."""

    def __init__(self, transport: BlockingTransport, wire: Wire) -> None:
        self._transport = transport
        self._wire: Wire | None = wire
        # Stays set if a signal's exception leaves the wire in the middle of a step.
        self._is_torn = False

    async def read(self, timeout: float | None) -> bytes | None:
        if not (wire := self._wire):
            raise Broken(CLOSED)
        if self._is_torn:
            raise Broken("a signal has interrupted the stream")
        end = _end_of(timeout)
        while True:
            while wire.replies:
                if (reply := wire.replies.popleft()).call == _OWN:
                    return _message_in(reply)
            ready = _wait(wire, end)
            self._is_torn = True
            _advance(wire, ready)
            self._is_torn = False

    def tell(self, method: str, request: bytes) -> None:
        if (wire := self._wire) and not wire.unsent and not self._is_torn:
            self._is_torn = True
            with suppress(NotSent):
                wire.send(call_frame(_BESIDE, method, request))
            self._is_torn = False

    def close(self) -> None:
        if wire := self._wire:
            self._transport._discard(wire)
            self._wire = None
