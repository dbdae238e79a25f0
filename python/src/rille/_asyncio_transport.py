"""A transport for asyncio, whose calls share a connection."""

import asyncio
import weakref
from collections import OrderedDict, deque
from contextlib import ExitStack, suppress
from copy import copy
from pathlib import Path

from google.protobuf.message import Message

from ._errors import Invalid
from ._transport import CLOSED, LATE, Stream
from ._wire import ANNOUNCE, HEAD, PART, PROMPT_BYTES, Broken, NotSent, Reply, Wire, call_frame, cancel_frame

# So much of a stream is read ahead of the program. Then its connection is read no further.
_AHEAD_BYTES = 256 << 10
# What a message that is read ahead takes beside its content, roughly.
_OVERHEAD_BYTES = 128


class _Channel:
    """A connection, and the event loop's watch on it."""

    def __init__(self, node: Path, channels: "set[_Channel]") -> None:
        self.wire, self.loop = Wire(node), asyncio.get_running_loop()
        self.calls: dict[int, _Call] = {}
        self.is_open = True
        # The frames that wait for room in the socket, by the numbers of the calls that they start.
        self._queue: OrderedDict[int, bytes] = OrderedDict()
        # Large requests that wait for their turn, and what is left of those that have it.
        self._announced: dict[int, bytes] = {}
        self._uploads: dict[int, memoryview] = {}
        self._is_paused = False
        self._channels = channels
        channels.add(self)
        self.loop.add_reader(self.wire.socket.fileno(), self._receive)

    def start(self, method: str, request: bytes, is_stream: bool) -> "_Call":
        number = next(self.wire.numbers)
        if len(request) <= PROMPT_BYTES:
            self._send(number, call_frame(number, method, request))
        else:
            self._send(number, HEAD.pack(ANNOUNCE, len(method), number, len(request)) + method.encode())
            self._announced[number] = request
        self.wire.parts[number] = []
        call = self.calls[number] = _Call(self, number, is_stream)
        return call

    def post(self, frame: bytes) -> None:
        if self.is_open:
            with suppress(NotSent):
                self._send(next(self.wire.numbers), frame)

    def cancel(self, number: int) -> None:
        if self._end(number) and not self._queue.pop(number, None):
            self.post(cancel_frame(number))

    def _end(self, number: int) -> "_Call | None":
        self.wire.parts.pop(number, None)
        self._announced.pop(number, None)
        self._uploads.pop(number, None)
        return self.calls.pop(number, None)

    def _send(self, number: int, frame: bytes) -> None:
        if self.wire.unsent:
            self._queue[number] = frame
            return
        self.wire.send(frame)
        if self.wire.unsent:
            self.loop.add_writer(self.wire.socket.fileno(), self._flush)

    def _flush(self) -> None:
        if self.wire.unsent:
            self.wire.send_more()
        while (self._queue or self._uploads) and not self.wire.unsent:
            number, frame = self._queue.popitem(last=False) if self._queue else self._next_part()
            try:
                self.wire.send(frame)
            except NotSent as error:
                if call := self._end(number):
                    call.add(Reply(number, None, error))
        if not self.wire.unsent:
            self.loop.remove_writer(self.wire.socket.fileno())

    def _next_part(self) -> tuple[int, bytes]:
        number, rest = next(iter(self._uploads.items()))
        part, self._uploads[number] = rest[:PROMPT_BYTES], rest[PROMPT_BYTES:]
        if len(part) == len(rest):
            del self._uploads[number]
        return number, HEAD.pack(PART, 0, number, len(part)) + part

    def _receive(self) -> None:
        try:
            self.wire.receive()
            self._hand_out()
        except (Broken, Invalid) as error:
            self.close(error)
        except BaseException:
            self.close(Broken("a signal has interrupted the connection"))
            raise

    def _hand_out(self) -> None:
        while self.wire.turns:
            if request := self._announced.pop(number := self.wire.turns.popleft(), None):
                self._uploads[number] = memoryview(request)
                self.loop.add_writer(self.wire.socket.fileno(), self._flush)
        while self.wire.replies:
            reply = self.wire.replies.popleft()
            if call := self.calls.get(reply.call):
                if reply.message is None or not call.is_stream:
                    self._end(reply.call)
                call.add(reply)

    def pause(self) -> None:
        self._is_paused = self.loop.remove_reader(self.wire.socket.fileno()) or self._is_paused

    def resume(self) -> None:
        if self._is_paused and self.is_open:
            self._is_paused = False
            self.loop.add_reader(self.wire.socket.fileno(), self._receive)

    def close(self, error: Exception | None = None) -> None:
        # A child of `fork` shares its parent's epoll too.
        if not self.is_open or self.wire.is_inherited():
            return
        self.is_open = False
        self._channels.discard(self)
        self.wire.close()
        if not self.loop.is_closed():
            self.loop.remove_reader(self.wire.socket.fileno())
            self.loop.remove_writer(self.wire.socket.fileno())
            error = error or Broken(CLOSED)
            unsent = {*self._queue, *self._announced, *self._uploads} if isinstance(error, Broken) else ()
            for number, call in self.calls.items():
                call.add(Reply(number, None, NotSent(*error.args) if number in unsent else copy(error)))
        for table in self.calls, self._queue, self._announced, self._uploads:
            table.clear()
        self.wire.socket.close()


class _Call:
    def __init__(self, channel: _Channel, number: int, is_stream: bool) -> None:
        self.channel, self._number, self.is_stream = channel, number, is_stream
        self._replies: deque[Reply] = deque()
        self._held = self.reads = 0
        self._waiter: asyncio.Future[None] | None = None

    def add(self, reply: Reply) -> None:
        self._replies.append(reply)
        if self.is_stream:
            self._held += len(reply.message or b"") + _OVERHEAD_BYTES
            if self._held > _AHEAD_BYTES and self.channel.is_open:
                self.channel.pause()
        self._wake()

    def _wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    async def read(self, timeout: float | None) -> bytes | None:
        if not self._replies:
            loop = self.channel.loop
            self._waiter = loop.create_future()
            timer = None if timeout is None else loop.call_later(timeout, self._wake)
            try:
                await self._waiter
            finally:
                if timer:
                    timer.cancel()
            if not self._replies:
                raise TimeoutError(LATE)
        self.reads += 1
        _, message, error = self._replies.popleft()
        if self.is_stream:
            self._held -= len(message or b"") + _OVERHEAD_BYTES
            if self._held <= _AHEAD_BYTES:
                self.channel.resume()
        if error:
            raise error
        return message

    def tell(self, method: str, request: bytes) -> None:
        self.channel.post(call_frame(0, method, request))

    def close(self) -> None:
        if not self.channel.wire.is_inherited() and not self.channel.loop.is_closed():
            self.channel.cancel(self._number)
            self.channel.resume()


def _close_abandoned(channels: set[_Channel]) -> None:
    """The event loop would keep them open for ever. Any thread may collect their transport."""
    for channel in channels.copy():
        if not channel.wire.is_inherited():
            with suppress(RuntimeError):  # The loop is closed.
                channel.loop.call_soon_threadsafe(channel.close)


class AsyncioTransport:
    def __init__(self, node: Path) -> None:
        self._node = node
        self._channels: set[_Channel] = set()
        # The one that takes the new calls of each event loop.
        self._common: dict[asyncio.AbstractEventLoop, _Channel] = {}
        self._is_closed = False
        weakref.finalize(self, _close_abandoned, self._channels)

    def _start(self, method: str, request: bytes, is_stream: bool) -> _Call:
        loop = asyncio.get_running_loop()
        if (common := self._common.get(loop)) and common.is_open:
            # It may have ended since the loop last looked.
            with suppress(NotSent):
                return common.start(method, request, is_stream)
        if self._is_closed:
            raise NotSent(CLOSED)
        self._close_unused()
        common = self._common[loop] = _Channel(self._node, self._channels)
        return common.start(method, request, is_stream)

    def _close_unused(self) -> None:
        """Each `asyncio.run` has a loop of its own, and leaves a connection behind."""
        for channel in self._channels.copy():
            if channel.loop.is_closed() or not (channel.calls or channel.loop.is_running()):
                channel.close()
        self._common = {loop: channel for loop, channel in self._common.copy().items() if channel.is_open}

    async def call(self, method: str, request: bytes, timeout: float | None) -> bytes:
        if timeout == 0:
            raise TimeoutError(LATE)
        call = self._start(method, request, is_stream=False)
        try:
            return await call.read(timeout) or b""
        except BaseException:
            call.close()
            raise

    def stream(self, method: str, request: Message, owner: ExitStack | None = None) -> Stream:
        call = self._start(method, request.SerializeToString(), is_stream=True)
        if owner:
            owner.callback(call.close)
        return call

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def close(self) -> None:
        self._is_closed = True
        for channel in self._channels.copy():
            channel.close()
