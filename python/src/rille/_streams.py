"""Records and claims as they arrive, across restarts of the node.

Invariant: an exception from a signal's handler skips nothing. If it loses a message, the stream resumes.
An item leaves its queue in the last step before it is returned, by `del`: handlers run at calls and loops.
"""

import math
from abc import ABC, abstractmethod
from collections import deque
from typing import Any, Generic, TypeVar

from google.protobuf.message import Message

from . import _clock
from . import rille_pb2 as proto
from ._connection import Connection, Deadline
from ._errors import CatchingUp, Error, Invalid
from ._progress import KEYS_IN_REQUEST, Floors, Given, Token, stored_key
from ._records import Deletion, Gap, Record, RecordId, bulk_record_from, deletion_from, id_from, record_from
from ._tasks import Task, tasks_from
from ._transport import Stream
from ._wire import Broken

Item = TypeVar("Item")
S = TypeVar("S", bound="ResumingStream[Any]")


class ResumingStream(ABC, Generic[Item]):
    """A streaming call that is made again whenever it breaks. For one reader at a time."""

    _method: str

    def __init__(self, connection: Connection, *, finite: bool) -> None:
        self._connection = connection.separate()
        self._finite = finite
        self._stream: Stream | None = None
        # How many of its messages have been kept.
        self._kept = 0
        self._has_ended = False

    @abstractmethod
    def _request(self) -> Message:
        """The request that goes on from what has been handed over."""

    @abstractmethod
    def _take(self, message: bytes) -> None:
        """Keeps the items of a message."""

    @abstractmethod
    def next_received(self) -> Item | None:
        """The next item if it has already arrived."""

    def _refuse_child(self) -> None:
        """Its parent has the same items."""
        if self._connection.is_inherited():
            raise Invalid("this stream is from before a fork")

    def _next_at_hand(self) -> Item | None:
        """What `next` would give without waiting, at less cost."""
        return None if self._connection.closed else self.next_received()

    async def next(self, timeout: float | None = None) -> Item | None:
        """The next item, or None at the end. A `TimeoutError` or a cancellation loses nothing."""
        deadline = Deadline(timeout)
        while not self._connection.closed:
            if (item := self.next_received()) is not None:
                return item
            if self._has_ended or not await self._receive(deadline):
                self._has_ended = True
                if (item := await self._straggler(deadline)) is not None:
                    return item
                await self.close()
        return None

    async def close(self) -> None:
        """Ends the stream."""
        # In this order, so that a reader that the broken stream wakes does not reconnect.
        await self._connection.close()
        self._drop_stream()

    async def _start(self) -> None:
        """Waits for the first message, so that a bad request or an absent node is reported at once."""
        try:
            await self._receive(Deadline(None))
        except BaseException:
            await self.close()
            raise
        if not self._finite:
            self._connection.patience = math.inf

    async def _receive(self, deadline: Deadline) -> bool:
        """Waits for one message. Returns False at the end."""
        try:
            message = await self._connection.retry(lambda: self._read(deadline), deadline)
        except Invalid:
            if self._connection.closed:  # By another thread or task.
                return False
            raise
        if message is not None:
            self._take(message)
            self._kept += 1
        return message is not None or not self._finite or self._asks_again()

    def _asks_again(self) -> bool:
        """Whether a finite stream that the node has ended must go on from where it is."""
        return False

    async def _straggler(self, deadline: Deadline) -> Item | None:
        """The next of the items that are owed after the end."""
        return None

    async def _read(self, deadline: Deadline) -> bytes | None:
        if self._stream and self._stream.reads != self._kept:
            self._drop_stream()
        if not (stream := self._stream):
            self._kept = 0
            stream = self._stream = self._connection.transport.stream(self._method, self._request())
        try:
            message = await stream.read(deadline.left())
        except (Broken, Error):
            self._drop_stream()
            raise
        if message is None:
            self._drop_stream()
        return message

    def _drop_stream(self) -> None:
        if (stream := self._stream) and not self._connection.is_inherited():
            self._stream = None
            stream.close()

    def __aiter__(self: S) -> S:
        return self

    async def __anext__(self) -> Item:
        if (item := self._next_at_hand() or await self.next()) is None:
            raise StopAsyncIteration
        return item

    async def __aenter__(self: S) -> S:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _with_order(record: Record, event: proto.Event) -> Record:
    if event.follows_break or event.is_late:
        record.follows_break, record.is_late = event.follows_break, event.is_late
    return record


class AsyncSubscription(ResumingStream[Record | Gap]):
    """An open subscription: an asynchronous iterator of records and gaps."""

    _method = "Subscribe"

    def __init__(self, connection: Connection, floors: Floors, request: proto.SubscribeRequest) -> None:
        super().__init__(connection, finite=request.until_caught_up)
        self._floors = floors
        self._subscribe = request
        request.passes_checkpoints = True
        self._received: deque[proto.Event] = deque()
        # Covers exactly the events that have left `_received`. None until the node has said where they start.
        self._token: Token | None = None
        # The type, key and origin of each value that a replay has skipped because the client has seen a newer
        # one. It asks for them in a second pass, and reads those that it has to skip again one by one.
        self._skipped: dict[tuple[str, str, str], None] = {}
        self._is_second_pass = False
        self._given = Given(floors)
        # The event that `_given` has last been asked about.
        self._noted: proto.Event | None = None
        # The host's time in suspend before the present call began.
        self._suspended = 0.0

    def token(self) -> bytes:
        """The place just after the last event that was handed over.

        Store it in the same transaction as that event's results, and each record is processed exactly once.
        """
        assert self._token, "a subscription is handed out only once it has started"
        return self._token.to_bytes()

    def next_received(self) -> Record | Gap | None:
        """The next event if it has already arrived. Use it to store the token once for a batch."""
        self._refuse_child()
        while self._token and self._received:
            event = self._received[0]
            place, message = id_from(event.place), event.record
            version = message.version
            if version and message.HasField("expires_us") and _clock.missed_since(self._suspended):
                # The node knows better how much life a suspend has left it.
                self._drop_stream()
                self._received.clear()
                break
            item: Record | Gap | None
            if not event.HasField("record"):
                item = self._deletion_in(event, place) if event.HasField("deletion") else Gap(place)
            elif version == 0:
                item = _with_order(bulk_record_from(place, message), event)
            elif message.policy == proto.POLICY_LATEST:
                item = self._value_in(event, record_from(message))
            else:
                record = record_from(message)
                item = Gap(place) if record.is_expired() else _with_order(record, event)
            self._token.advance(place, event.replaces, max(version, event.link))
            del self._received[0]
            if item is not None:
                return item
        return None

    def _deletion_in(self, event: proto.Event, place: RecordId) -> Deletion | None:
        deletion = deletion_from(event.deletion)
        # Even below its origin's floor it removes the values of others.
        key = stored_key(deletion)
        self._floors.note_deletion(place.kind, key, place.origin, deletion.version)
        is_retry, self._noted = self._noted is event, event
        is_news = self._given.is_news(deletion.place, key, deletion.version, is_deletion=True)
        return deletion if is_news or is_retry else None

    def _value_in(self, event: proto.Event, record: Record) -> Record | None:
        slot = (record.id.kind, record.key, record.id.origin)
        if self._floors.lift(*slot, record.version):
            self._skipped.pop(slot, None)
            if not record.is_expired():
                is_retry, self._noted = self._noted is event, event
                if self._given.is_news(record.id, record.key, record.version) or is_retry:
                    return record
        elif self._finite and not self._is_second_pass:
            self._skipped[slot] = None
        return None

    def _asks_again(self) -> bool:
        was_first, self._is_second_pass = not self._is_second_pass, True
        return was_first and bool(self._skipped)

    async def _straggler(self, deadline: Deadline) -> Record | None:
        """The current value of the next key that is still skipped. The token gets a mark of that key."""
        while self._skipped and not self._connection.closed:
            kind, key, origin = slot = next(iter(self._skipped))
            floors = self._floors.of_key(kind, key)
            request = proto.GetRequest(kind=kind, key=key, each_origin=True, floors=floors)
            try:
                values = await self._connection.call("Get", request, proto.Values, timeout=deadline.left())
            except CatchingUp:  # A subscription skips what is below a floor.
                values = proto.Values()
            straggler = None
            for record in map(record_from, values.records):
                is_deleted = record.version < self._floors.of_prefixes(kind, key)
                if record.id.origin == origin and not record.is_expired() and not is_deleted:
                    self._floors.lift(*slot, record.version)
                    if self._token and values.HasField("key_mark"):
                        self._token.advance(
                            record.id._replace(boot=values.key_mark, seq=0), (), record.version
                        )
                    straggler = record
                    break
            del self._skipped[slot]
            if straggler:
                return straggler
        return None

    def _request(self) -> Message:
        request, self._suspended = self._subscribe, _clock.suspended()
        if self._token:
            request.token.CopyFrom(self._token.message())
        # A bounded share of the floors: `next_received` applies all of them.
        del request.floors[:]
        for kind in request.kinds:
            request.floors.extend(
                self._floors.of_page(kind, "", "", KEYS_IN_REQUEST // len(request.kinds))[0]
            )
        # One lower, because a value that was only written or read through this client is still news to a
        # subscription. It is the token that keeps a value from coming twice.
        for floor in request.floors:
            floor.version = max(floor.version - 1, 0)
        return request

    def _take(self, message: bytes) -> None:
        events = proto.Events.FromString(message)
        self._noted = None
        if events.HasField("start"):
            self._token = Token(events.start)
        self._received.extend(events.events)
        if events.HasField("checkpoint") and (stream := self._stream):
            stream.tell("PassCheckpoint", events.checkpoint.SerializeToString())


def _stage(task: Task) -> tuple[int, bool]:
    """How far a task has come. After a disk fault, a node knows less than it has told."""
    return task.fence, task.state in ("free", "completed")


class AsyncClaimWatch(ResumingStream[Task]):
    """An asynchronous iterator of every known task, and then of each change."""

    _method = "WatchClaims"

    def __init__(self, connection: Connection) -> None:
        super().__init__(connection, finite=False)
        self._received: deque[Task] = deque()
        # Each reconnection starts with the whole list, of which only the changes are news.
        self._told: dict[str, Task] = {}
        # After a disk fault, the node may list their tasks again.
        self._closed: tuple[str, ...] = ()

    def next_received(self) -> Task | None:
        """The next change if it has already arrived."""
        self._refuse_child()
        if not self._received:
            return None
        task = self._received[0]
        del self._received[0]
        return task

    def _request(self) -> Message:
        return proto.Empty()

    def _take(self, message: bytes) -> None:
        tasks = proto.Tasks.FromString(message)
        if closed := tuple(set(tasks.closed).difference(self._closed)):
            for name in [name for name in self._told if name.startswith(closed)]:
                task = Task(name, "closed", None, self._told[name].fence)
                del self._told[name]
                self._received.append(task)
            self._closed += closed
        for task in tasks_from(tasks):
            if task.name.startswith(self._closed):
                continue
            told = self._told.get(task.name)
            if told is None or (told != task and _stage(told) <= _stage(task)):
                self._told[task.name] = task
                self._received.append(task)
