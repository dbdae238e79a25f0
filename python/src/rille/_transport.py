"""The two ways of waiting for gRPC. All else is written once, as coroutines over a `Transport`.

The coroutines of `BlockingTransport` block instead of suspending, so they run without an event loop.
"""

import asyncio
import ctypes
import math
import os
import queue
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import cache, cached_property, partial
from pathlib import Path
from typing import Any, Protocol, TypeVar

import grpc
from google.protobuf.message import Message

from ._errors import Invalid

# Or gRPC would start its threads again in each child of `fork`, where they take bytes out of the parent's
# sockets, and now and then crash.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

_SERVICE = "/rille.v1.Node/"
_OPTIONS = [
    # The default authority is the socket's path, which is not a valid host name.
    ("grpc.default_authority", "localhost"),
    ("grpc.max_receive_message_length", -1),
    # The default backoff grows to two minutes, and urgent records are due a second after a boot.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    # Each transport has its own connection, so that a stream that is not read holds up nothing else.
    ("grpc.use_local_subchannel_pool", 1),
]
# A stream reads this far ahead, so that a reader that does not wait gets all that has come.
_AHEAD_BYTES = 64 << 10

T = TypeVar("T")


@cache
def _first_user() -> int:
    return os.getpid()


def _note_other_users() -> None:
    """The program may have started gRPC for calls of its own, which only the names of its threads show."""
    for thread in Path("/proc/self/task").glob("*"):
        with suppress(OSError):  # The thread has ended.
            if (thread / "comm").read_bytes() == b"event_engine\n":
                _first_user()


os.register_at_fork(before=_note_other_users)


def _check_process() -> None:
    """gRPC's threads are in the process that has used it first."""
    if _first_user() != os.getpid():
        raise Invalid(
            "this process is a fork of one that has used gRPC, so it cannot call a node; "
            'start it with multiprocessing\'s "spawn" or "forkserver"'
        )


def _keep_in_forks(owner: object, part: T) -> T:
    """A child of `fork` must destroy no part of gRPC, even at exit: absent threads may hold its locks."""

    def release() -> None:
        if _first_user() != os.getpid():
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(part))

    weakref.finalize(owner, release)
    return part


class Stream(Protocol):
    """The messages of a streaming call."""

    async def read(self, timeout: float | None) -> bytes | None:
        """The next message, or None at the end. A timeout or a cancellation loses nothing."""

    def close(self) -> None: ...


class Transport(Protocol):
    """One connection, made when it is needed and again after it breaks. Failures are `grpc.RpcError`."""

    def __init__(self, target: str) -> None: ...

    async def call(self, method: str, request: bytes, timeout: float | None) -> bytes: ...

    def tell(self, method: str, request: bytes) -> None:
        """Starts a call whose outcome does not matter."""

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        """Starts a streaming call. `owner` closes it, even if a signal interrupts the start."""

    def note_failure(self) -> None:
        """Makes sure that a call made soon will try to connect again."""

    async def sleep(self, seconds: float) -> None: ...

    async def close(self) -> None: ...


# The event loop keeps no task alive by itself.
_closing: "set[asyncio.Task[None]]" = set()


def _close_abandoned(loop: asyncio.AbstractEventLoop, channel: grpc.aio.Channel) -> None:
    """gRPC's own tasks would keep a channel and its calls open for ever. Any thread may collect its owner."""

    def start() -> None:
        _closing.add(task := loop.create_task(channel.close()))
        task.add_done_callback(_closing.discard)

    with suppress(RuntimeError):  # The loop is closed.
        loop.call_soon_threadsafe(start)


def _start(step: Awaitable[T]) -> "asyncio.Future[T]":
    """Runs a step of a call as a task, whose failure asyncio does not log if nobody waits for it any more."""
    task = asyncio.ensure_future(step)
    task.add_done_callback(lambda task: task.cancelled() or task.exception())
    return task


class AsyncioTransport:
    def __init__(self, target: str) -> None:
        self._target = target
        self._on_abandon: weakref.finalize[..., Any] | None = None

    @cached_property
    def _channel(self) -> grpc.aio.Channel:
        # Made at first use, because a channel belongs to the event loop that is running then.
        _check_process()
        channel = _keep_in_forks(self, grpc.aio.insecure_channel(self._target, _OPTIONS))
        self._on_abandon = weakref.finalize(self, _close_abandoned, asyncio.get_running_loop(), channel)
        return channel

    @cached_property
    def _method(self) -> Callable[[str], "grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]"]:
        return cache(self._channel.unary_unary)

    async def call(self, method: str, request: bytes, timeout: float | None) -> bytes:
        # Closing the channel cancels its calls, which must not pass for a cancellation of their callers.
        call = self._method(_SERVICE + method)(request, timeout=timeout)
        answer = _start(call)
        try:
            await asyncio.wait([answer])
        except asyncio.CancelledError:
            call.cancel()
            raise
        if answer.cancelled():
            nothing = grpc.aio.Metadata()
            raise grpc.aio.AioRpcError(grpc.StatusCode.CANCELLED, nothing, nothing, "the client was closed")
        return answer.result()

    def tell(self, method: str, request: bytes) -> None:
        self._telling = _start(self._method(_SERVICE + method)(request))

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        call: grpc.aio.UnaryStreamMultiCallable[bytes, bytes] = self._channel.unary_stream(_SERVICE + method)
        stream = _AsyncioStream(call(request.SerializeToString()))
        if owner:
            owner.callback(stream.close)
        return stream

    def note_failure(self) -> None:
        pass  # gRPC's own thread reconnects, at the pace of `_OPTIONS`.

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def close(self) -> None:
        if self._on_abandon and self._on_abandon.detach():
            await self._channel.close()


class _AsyncioStream:
    def __init__(self, call: "grpc.aio.UnaryStreamCall[bytes, bytes]") -> None:
        self._call = _keep_in_forks(self, call)
        # Cancelling gRPC's read would cancel the whole call, so each runs as a task that outlives a wait.
        self._reads: deque[asyncio.Future[Any]] = deque()
        # The last read, until `_held` counts its message.
        self._last: asyncio.Future[Any] | None = None
        self._held = 0
        self._read_ahead()

    def _read_ahead(self) -> None:
        """Both a read's callback and its reader call this, in either order."""
        if last := self._last:
            if (
                not last.done()
                or last.cancelled()
                or last.exception()
                or not isinstance(last.result(), bytes)
            ):
                return
            self._held, self._last = self._held + sys.getsizeof(last.result()), None
        if self._held <= _AHEAD_BYTES:
            self._last = _start(self._call.read())
            self._last.add_done_callback(lambda _: self._read_ahead())
            self._reads.append(self._last)

    async def read(self, timeout: float | None) -> bytes | None:
        if not (await asyncio.wait([self._reads[0]], timeout=timeout))[0]:
            raise TimeoutError
        done = self._reads.popleft()
        if done.cancelled() or not isinstance(message := done.result(), bytes):
            return None
        self._held -= sys.getsizeof(message)
        self._read_ahead()
        return message

    def close(self) -> None:
        self._call.cancel()
        for each in self._reads:
            each.cancel()


_Methods = Callable[[str], "grpc.UnaryUnaryMultiCallable[bytes, bytes]"]


class BlockingTransport:
    def __init__(self, target: str) -> None:
        self._target = target
        self._callers: list[int] = []
        self._opened: tuple[grpc.Channel, _Methods] | None = None
        self._is_closed = False

    def _open(self) -> "tuple[grpc.Channel, _Methods]":
        # Made at first use, so that a program may fork until then.
        if not (opened := self._opened):
            _check_process()
            channel = grpc.insecure_channel(self._target, _OPTIONS)
            methods = cache(channel.unary_unary)
            opened = self._opened = self._opened or (_keep_in_forks(methods, channel), methods)
            # Another thread may have found nothing to close.
            if self._is_closed:
                opened[0].close()
        return opened

    async def call(self, method: str, request: bytes, timeout: float | None) -> bytes:
        self._callers.append(caller := threading.get_ident())
        try:
            _, methods = self._open()
            return methods(_SERVICE + method)(request, timeout=timeout)
        finally:
            self._callers.remove(caller)

    def tell(self, method: str, request: bytes) -> None:
        _, methods = self._open()

        def call() -> None:
            with suppress(grpc.RpcError, ValueError):  # The latter, if the channel has been closed.
                methods(_SERVICE + method)(request)

        # A future's destructor could hang the program's exit: see `_BlockingStream._pump`.
        threading.Thread(target=call, name="rille-tell", daemon=True).start()

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        channel, _ = self._open()
        call: grpc.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(_SERVICE + method)
        return _BlockingStream(partial(call, request.SerializeToString()), owner)

    def note_failure(self) -> None:
        # With no call in progress, grpcio 1.66 takes seconds to reconnect a failed channel. A new one
        # connects at once. The old one is not closed, because other threads may have calls on it.
        self._opened = None
        self._open()

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def close(self) -> None:
        self._is_closed = True
        if not (opened := self._opened):
            return
        # Closing waits for the channel's calls, and a signal handler may have interrupted one.
        if threading.get_ident() in self._callers:
            threading.Thread(target=opened[0].close, name="rille-close", daemon=True).start()
        else:
            opened[0].close()


class _BlockingStream:
    """gRPC's blocking read has no timeout, so a thread does the reading.

    That also starts the call: if a signal interrupts the start, closing the channel waits for ever.
    """

    def __init__(self, start: "Callable[[], grpc._CallIterator[bytes]]", owner: ExitStack | None) -> None:
        self._call: grpc._CallIterator[bytes] | None = None
        self._is_closed = False
        self._messages: queue.SimpleQueue[bytes | Exception | None] = queue.SimpleQueue()
        # The sizes of those that have been read. Unlike a semaphore, a signal handler may use this queue.
        self._room: queue.SimpleQueue[float] = queue.SimpleQueue()
        if owner:
            owner.callback(self.close)
        threading.Thread(target=self._pump, args=[start], name="rille-stream", daemon=True).start()

    def _pump(self, start: "Callable[[], grpc._CallIterator[bytes]]") -> None:
        try:
            self._call = start()
        except (grpc.RpcError, ValueError) as error:  # The latter, if the channel has been closed.
            self._messages.put(error)
            return
        if self._is_closed:
            self._call.cancel()
        held = 0.0
        try:
            for message in self._call:
                while held > _AHEAD_BYTES:
                    held -= self._room.get()
                held += sys.getsizeof(message)
                self._messages.put(message)
            self._messages.put(None)
        except grpc.RpcError as error:
            self._messages.put(error)
        # The call's destructor takes a lock, which gRPC's thread never gives back if the program's exit
        # stops it there. So this thread keeps the call until that one has done with it.
        ended = threading.Event()
        self._call.initial_metadata()
        if self._call.add_callback(ended.set):
            ended.wait()

    async def read(self, timeout: float | None) -> bytes | None:
        try:
            message = self._messages.get(timeout=timeout)
        except queue.Empty:
            raise TimeoutError from None
        self._room.put(sys.getsizeof(message))
        if isinstance(message, Exception):
            raise message
        return message

    def close(self) -> None:
        self._is_closed = True
        if self._call:
            self._call.cancel()
        self._room.put(math.inf)
