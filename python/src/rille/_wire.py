"""One connection of the plain transport, which `crates/client/src/plain` defines. Nothing here waits."""

import _socket
import itertools
import os
import socket
import struct
import weakref
from collections import deque
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from ._errors import REFUSALS, Invalid

CALL, ANNOUNCE, CANCEL, PROCEED, OPENED, PART, MESSAGE, END = range(1, 9)
# A frame's kind, the length of its name or its status code, its call's number, and its content's length.
HEAD = struct.Struct("!BBQI")
# The node reads a request up to this size at once. A larger one waits for its turn.
PROMPT_BYTES = 256 << 10

_SOCKET = "rille.sock"
# The most that a socket's address holds. A deeper directory is reached through a handle.
_ADDRESS_BYTES = 107
# A large write stops less often for the node to read. The kernel may grant less.
_SEND_BUFFER_BYTES = 1 << 20
# Python allocates so much for each read, and more would take a system call of its own.
_READ_BYTES = 120 << 10


class Broken(Exception):
    """A call has failed without a refusal, so the node may have acted on it."""


class NotSent(Broken):
    """There was no connection, so the node has seen nothing."""


class Crowded(NotSent):
    """The node is there, but has yet to accept as many connections as may wait for it."""


class Reply(NamedTuple):
    """A whole message, or the end of a call."""

    call: int
    message: bytes | None
    error: Exception | None = None


class _Socket(socket.socket):
    # Closes without a warning. A destructor that is written in Python would swallow Ctrl-C.
    __del__ = _socket.socket.close


_sockets: set[weakref.ref[_Socket]] = set()


def _disown_sockets() -> None:
    """A node learns of a caller's death from the end of its connection, so no child may keep that open."""
    while _sockets:
        if (inherited := _sockets.pop()()) and inherited.fileno() >= 0:
            # The number stays in use, since the child has a copy of its owner.
            with open(os.devnull, "rb", buffering=0) as nothing:
                os.dup2(nothing.fileno(), inherited.fileno(), inheritable=False)


os.register_at_fork(after_in_child=_disown_sockets)


def socket_of(node: Path) -> Path:
    """A directory that was not there at first, as during a restore, could not be told from a socket."""
    return node / _SOCKET if os.path.isdir(node) else node


def connect(node: Path) -> socket.socket:
    address = socket_of(node)
    connection = _Socket(socket.AF_UNIX, socket.SOCK_STREAM)
    _sockets.add(weakref.ref(connection, _sockets.discard))
    connection.setblocking(False)
    with ExitStack() as handles:
        if len(bytes(address)) > _ADDRESS_BYTES:
            handles.callback(os.close, handle := os.open(address.parent, os.O_PATH))
            address = Path(f"/proc/self/fd/{handle}/{address.name}")
        connection.connect(bytes(address))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
    return connection


def call_frame(call: int, method: str, request: bytes) -> bytes:
    return HEAD.pack(CALL, len(method), call, len(request)) + method.encode() + request


def cancel_frame(call: int) -> bytes:
    return HEAD.pack(CANCEL, 0, call, 0)


def _error(code: int, text: bytes) -> Exception | None:
    if not code:
        return None
    if (refusal := REFUSALS.get(code, Broken)) is Invalid and not text:
        return Invalid("the node lacks this call: it is older than its client")
    return refusal(text.decode(errors="replace"))


class Wire:
    """After any exception, it is fit only to be closed."""

    def __init__(self, node: Path) -> None:
        try:
            self.socket = connect(node)
        except BlockingIOError as error:
            raise Crowded(error.strerror) from None
        except OSError as error:
            raise NotSent(error.strerror) from None
        self._process = os.getpid()
        self.numbers = itertools.count(1)
        """For its calls. Zero is for those whose reply nobody waits for."""
        self.unsent = memoryview(b"")
        """The rest of a frame that has begun to leave."""
        self.replies: deque[Reply] = deque()
        self.turns: deque[int] = deque()
        """The calls whose announced requests may be sent."""
        self._unread = bytearray()
        self.parts: dict[int, list[bytearray]] = {}
        """What has come of a reply, for each call that still waits for one."""

    def send(self, frame: bytes) -> None:
        """Begins to send a frame, if nothing is unsent."""
        try:
            sent = self.socket.send(frame, socket.MSG_NOSIGNAL)
        except BlockingIOError:
            sent = 0
        except OSError as error:
            raise NotSent(error.strerror) from None
        if sent < len(frame):
            self.unsent = memoryview(frame)[sent:]

    def send_more(self) -> None:
        try:
            self.unsent = self.unsent[self.socket.send(self.unsent, socket.MSG_NOSIGNAL) :] or memoryview(b"")
        except BlockingIOError:
            pass
        except OSError:
            # The node may have said why, so reading goes on. Nothing may follow half a frame.
            self.unsent = memoryview(b"")
            with suppress(OSError):
                self.socket.shutdown(socket.SHUT_WR)

    def receive(self) -> None:
        """Reads once, and adds to `replies` and `turns`."""
        try:
            received = self.socket.recv(_READ_BYTES)
        except BlockingIOError:
            return
        except OSError as error:
            raise Broken(error.strerror) from None
        if not received:
            raise Broken("the connection has ended")
        unread, start = self._unread, 0
        unread += received
        # A node of 0.7.0 or earlier greets each connection in HTTP/2, and runs none of its calls.
        if not PROCEED <= unread[0] <= END:
            raise Invalid("the node is older than this client; upgrade it, and start it again")
        while len(unread) - start >= HEAD.size:
            kind, code, call, length = HEAD.unpack_from(unread, start)
            if (end := start + HEAD.size + length) > len(unread):
                break
            content, start = unread[end - length : end], end
            if kind == PART:
                self.parts.get(call, []).append(content)
            elif kind == PROCEED:
                self.turns.append(call)
            elif kind != OPENED:
                whole = [*(parts := self.parts.get(call, [])), content]
                parts.clear()
                self.replies.append(
                    Reply(call, b"".join(whole))
                    if kind == MESSAGE
                    else Reply(call, None, _error(code, bytes(content)))
                )
        del unread[:start]

    def is_within_message(self) -> bool:
        return bool(self._unread) or any(self.parts.values())

    def is_inherited(self) -> bool:
        """Whether this is a child of `fork`, which must leave its parent's connections alone."""
        return self._process != os.getpid()

    def close(self) -> None:
        """Ends its calls, and wakes any thread that waits for it. The file closes with the last reference."""
        if not self.is_inherited():
            with suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)
