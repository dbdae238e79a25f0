"""A transport whose coroutines block instead of suspending, so they run without an event loop.

Each open call has a connection to itself. So threads and signal handlers share no lock, and a call that is
interrupted anywhere ends with its connection. Only the calls of a crowd of threads go to an event loop.
"""

import asyncio
import math
import os
import select
import threading
import time
from contextlib import ExitStack, suppress
from functools import cache
from pathlib import Path

from google.protobuf.message import Message

from ._asyncio_transport import AsyncioTransport
from ._transport import CLOSED, LATE, Stream
from ._wire import PROMPT_BYTES, Broken, NotSent, Reply, Wire, call_frame, cancel_frame

# How many connections are kept for later calls.
_IDLE = 8
# Beyond so many connections, the calls of further threads share one. The process and the node have limits.
_CROWD = 16
# The numbers of a stream's own call, and of those beside it.
_OWN, _BESIDE = 1, 0
# A message that has begun to come is read on while it pauses for fewer seconds than this. Otherwise a
# reader that does not wait would get only a socket's worth of it in each turn.
_WITHIN_MESSAGE = 0.005
# `poll` takes no timeout of over 24 days.
_LONGEST_POLL = 3600.0


def _end_of(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def _wait(wire: Wire, end: float) -> int:
    """What the socket is ready for, or zero at the `end`."""
    poll = select.poll()
    poll.register(wire.socket, select.POLLIN | (select.POLLOUT if wire.unsent else 0))
    while True:
        left = max(end - time.monotonic(), _WITHIN_MESSAGE if wire.is_within_message() else 0)
        if ready := poll.poll(min(left, _LONGEST_POLL) * 1000):
            return ready[0][1]
        if left < _LONGEST_POLL:
            return 0


def _advance(wire: Wire, ready: int) -> None:
    if ready & select.POLLOUT:
        wire.send_more()
    if ready & ~select.POLLOUT:
        wire.receive()


def _message_in(reply: Reply) -> bytes | None:
    if reply.error:
        raise reply.error
    return reply.message


def _reply_to(wire: Wire, number: int, end: float) -> Reply:
    """The replies of earlier calls that were given up may come first."""
    wire.parts = {number: []}
    while True:
        while wire.replies:
            if (reply := wire.replies.popleft()).call == number:
                return reply
        if not (ready := _wait(wire, end)):
            if not wire.unsent:
                with suppress(NotSent):
                    wire.send(cancel_frame(number))
            return Reply(number, None, TimeoutError(LATE))
        _advance(wire, ready)


@cache
def _loop_of(process: int) -> asyncio.AbstractEventLoop:
    """A child of `fork` needs its own."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="rille", daemon=True).start()
    return loop


class BlockingTransport:
    def __init__(self, node: Path) -> None:
        self._node = node
        self._idle: list[Wire] = []
        # The idle ones too, so that `close` misses none that is on its way to a call.
        self._wires: set[Wire] = set()
        self._shared: dict[asyncio.AbstractEventLoop, AsyncioTransport] = {}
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
        end, wire = _end_of(timeout), None
        # Signals interrupt only the main thread.
        is_crowded = len(self._wires) >= _CROWD and not self._idle
        if is_crowded and threading.current_thread() is not threading.main_thread():
            shared = self._call_shared(method, request, timeout)
            return asyncio.run_coroutine_threadsafe(shared, _loop_of(os.getpid())).result()
        try:
            while not wire:
                try:
                    wire, is_new = self._idle.pop(), False
                except IndexError:
                    wire, is_new = self._connect(), True
                try:
                    wire.send(call_frame(number := next(wire.numbers), method, request))
                except NotSent:
                    if is_new:
                        raise
                    self._discard(wire)  # It has ended since its last call.
                    wire = None
            reply = _reply_to(wire, number, end)
            # A large request that was given up may still wait for its turn.
            is_clear = not wire.unsent and (reply.message is not None or len(request) <= PROMPT_BYTES)
            if is_clear and len(self._idle) < _IDLE:
                finished, wire = wire, None
                self._idle.append(finished)
        finally:
            if wire:
                self._discard(wire)
        return _message_in(reply) or b""

    async def _call_shared(self, method: str, request: bytes, timeout: float | None) -> bytes:
        if (loop := asyncio.get_running_loop()) not in self._shared:
            self._shared[loop] = AsyncioTransport(self._node)
        if self._is_closed:
            raise NotSent(CLOSED)
        return await self._shared[loop].call(method, request, timeout)

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        stream = _BlockingStream(self, wire := self._connect())
        if owner:
            owner.callback(stream.close)
        try:
            wire.parts[_OWN] = []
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
        for loop, shared in self._shared.copy().items():
            loop.call_soon_threadsafe(shared.close)


class _BlockingStream:
    """The socket holds what has yet to be read."""

    def __init__(self, transport: BlockingTransport, wire: Wire) -> None:
        self._transport = transport
        self._wire: Wire | None = wire
        self.reads = 0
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
                self.reads += wire.replies[0].call == _OWN
                if (reply := wire.replies.popleft()).call == _OWN:
                    return _message_in(reply)
            if not (ready := _wait(wire, end)):
                raise TimeoutError(LATE)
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
