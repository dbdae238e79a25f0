"""The connection to a node, and when a call is tried again."""

import contextlib
import math
import os
import socket
import time
import weakref
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar, cast
from urllib.parse import quote

import grpc
from google.protobuf.message import Message

from ._errors import REFUSALS, Error, Invalid, NodeDown, OutcomeUnknown, Overtaken, TooLarge
from ._transport import Stream, Transport
from ._writes import now_us

_SOCKET = "rille.sock"
_MAX_REQUEST_BYTES = 17 << 20
# The pause between tries, in seconds.
_RETRY_PAUSE = 0.05
# A try that lasted this many seconds had reached the node, so its failure starts a new outage, if any: the
# node may only have given up on a reply that was not being read.
_WAS_CONNECTED = 1.0
# How gRPC starts the text of a call that never had a connection. Any other failure may have reached the node.
_NOT_SENT = "failed to connect to all addresses"
# The most that a socket's address holds. A deeper directory is reached through a handle.
_ADDRESS_BYTES = 107
# A timeout of more seconds than this is none. gRPC would overflow, and end the call at once.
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


def _raise_if_answered(error: grpc.RpcError) -> str:
    """Raises a refusal or a timeout as what it is. Otherwise the connection failed, and this returns how."""
    call = cast(grpc.Call, error)
    if call.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
        raise TimeoutError("the node has not answered in time") from None
    if call.code() == grpc.StatusCode.UNIMPLEMENTED and not call.details():
        raise Invalid("the node lacks this call: it is older than its client") from None
    if refusal := REFUSALS.get(call.code()):
        raise refusal(call.details()) from None
    return call.details() or call.code().name


def _check_size(size: int) -> None:
    """Refuses an oversized request before it is sent, while its outcome is still known."""
    if size > _MAX_REQUEST_BYTES:
        raise TooLarge(f"the request has {size} bytes; a record may have 16 MiB, and a batch 17 MiB")


def _is_usable(address: Path) -> bool:
    """Whether gRPC takes it as one address. It splits them at commas, even at quoted ones."""
    return len(bytes(address)) <= _ADDRESS_BYTES and b"," not in bytes(address)


class _Route:
    """A transport to where a node's socket is now. A directory may appear, or be replaced by a backup."""

    def __init__(self, node: Path, transport: type[Transport]) -> None:
        self.place, self.process = self.place_of(node), os.getpid()
        address, directory = self.place
        if directory is not None:
            with contextlib.suppress(OSError):
                handle = os.open(address.parent, os.O_PATH)
                weakref.finalize(self, os.close, handle)
                address = Path(f"/proc/self/fd/{handle}/{address.name}")
        # gRPC refuses a long address for good. Until its directory is there, each try must simply fail.
        self._address = bytes(address if _is_usable(address) else Path(os.devnull))
        self.transport = transport(f"unix://{quote(self._address)}")

    def is_dead(self) -> bool:
        """Whether surely no node listens there. Asking gRPC would leave destructors, which swallow Ctrl-C."""
        try:
            with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as probe:
                probe.connect(self._address)
        except OSError as error:
            return isinstance(error, ConnectionRefusedError | FileNotFoundError)
        return False

    @staticmethod
    def place_of(node: Path) -> tuple[Path, tuple[int, int] | None]:
        """The socket, and the identity of its directory if that must be reached through a handle."""
        address = node / _SOCKET if os.path.isdir(node) else node
        with contextlib.suppress(OSError):
            if not _is_usable(address):
                directory = address.parent.stat()
                return address, (directory.st_dev, directory.st_ino)
        return address, None


class Connection:
    def __init__(self, node: Path, patience: float, transport: type[Transport]) -> None:
        """`node` is a socket or a node's directory, and need not exist yet."""
        self._node = node
        self.patience = patience
        self._route = _Route(node, transport)
        self.closed = False

    @property
    def transport(self) -> Transport:
        if self.is_inherited():
            self._route = _Route(self._node, type(self._route.transport))
        return self._route.transport

    def is_inherited(self) -> bool:
        """Whether this is a child of `fork`, and the connection its parent's."""
        return self._route.process != os.getpid()

    def separate(self) -> "Connection":
        return Connection(self._node, self.patience, type(self.transport))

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
        down_since, cause = time.monotonic(), ""
        while not self.closed:
            started = time.monotonic()
            if cause and self._route.is_dead():
                cause = f"{_NOT_SENT}: nothing listens there"
            else:
                try:
                    return await attempt()
                except grpc.RpcError as error:
                    cause = _raise_if_answered(error)
                except ValueError:  # So gRPC refuses to start a call on a closed channel.
                    if self.closed:
                        break
                    raise
                self.transport.note_failure()
            has_moved = not self.closed and self._route.place != _Route.place_of(self._node)
            if has_moved:
                self._route = _Route(self._node, type(self.transport))
            if once and not cause.startswith(_NOT_SENT):
                raise OutcomeUnknown(
                    f"the node went away, so the call may or may not have taken effect: {cause}"
                )
            now = time.monotonic()
            if has_moved or now - started >= _WAS_CONNECTED:
                down_since = now
            elif now - down_since >= self.patience:
                raise NodeDown(f"no node answers at {self._route.place[0]}: {cause}")
            if deadline.left() == 0:
                raise TimeoutError(f"no node has answered at {self._route.place[0]} in time")
            await self.transport.sleep(_RETRY_PAUSE)
        raise Invalid("this client or stream is closed")

    async def close(self) -> None:
        self.closed = True
        if not self.is_inherited():
            await self.transport.close()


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
