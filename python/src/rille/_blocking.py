"""The blocking client: the asynchronous one, over a transport that blocks instead of suspending."""

import functools
import os
import weakref
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from ._blocking_transport import BlockingTransport
from ._client import AsyncClient
from ._commands import AsyncRequests, Request
from ._records import Deletion, Gap, Receipt, Record
from ._scan import AsyncScan
from ._streams import AsyncSubscription, ResumingStream
from ._tasks import Task

P = ParamSpec("P")
R = TypeVar("R")
Item = TypeVar("Item")
S = TypeVar("S", bound="_Stream[Any]")


def _finish(coroutine: Coroutine[Any, Any, R]) -> R:
    """Runs a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: R = stop.value
        return result
    raise AssertionError("a blocking transport never suspends")


def _forward(method: Callable[Concatenate[Any, P], R]) -> Callable[Concatenate[Any, P], R]:
    """Makes a method of `_inner` a method of its wrapper, with the same signature and documentation."""
    return functools.wraps(method)(lambda self, /, *args, **options: method(self._inner, *args, **options))


def _block(method: Callable[Concatenate[Any, P], Coroutine[Any, Any, R]]) -> Callable[Concatenate[Any, P], R]:
    """The same for a coroutine, which it runs to its end."""
    return _forward(functools.wraps(method)(lambda *args, **options: _finish(method(*args, **options))))


class _Stream(Generic[Item]):
    def __init__(self, inner: ResumingStream[Item]) -> None:
        self._inner = inner
        # A child of `fork` would keep an abandoned stream open.
        weakref.finalize(self, inner._drop_stream)

    def next(self, timeout: float | None = None) -> Item | None:
        """The next item, or None at the end. A `TimeoutError` loses nothing."""
        return _finish(self._inner.next(timeout))

    def next_received(self) -> Item | None:
        """The next item if it has already arrived."""
        return self._inner.next_received()

    def close(self) -> None:
        """Ends the stream, also for a reader that waits in another thread."""
        _finish(self._inner.close())

    def __iter__(self) -> Iterator[Item]:
        inner = self._inner
        while (item := inner._next_at_hand() or self.next()) is not None:
            yield item

    def __enter__(self: S) -> S:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Subscription(_Stream[Record | Gap]):
    """An open subscription: an iterable of records and gaps, for one reader at a time."""

    token = _forward(AsyncSubscription.token)


class Want(_Stream[Record | Deletion]):
    """An open want: an iterable of the values that the node holds, and then of each change."""


class ClaimWatch(_Stream[Task]):
    """An iterable of every known task, and then of each change."""


class Requests:
    """An iterator of the commands for this node, for one reader at a time."""

    def __init__(self, inner: AsyncRequests) -> None:
        self._inner = inner

    close = _block(AsyncRequests.close)

    def next(self, timeout: float | None = None) -> Request[Receipt] | None:
        """The next command, or None once this is closed. A `TimeoutError` loses none."""
        if (it := _finish(self._inner.next(timeout))) is None:
            return None
        return Request(
            it.caller, it.payload, it.deadline, lambda payload: _finish(it.reply(payload)), it.may_have_run
        )

    def __iter__(self) -> "Requests":
        return self

    def __next__(self) -> Request[Receipt]:
        if (request := self.next()) is None:
            raise StopIteration
        return request

    def __enter__(self) -> "Requests":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Scan:
    """An iterator of current values, which reads them a page at a time."""

    def __init__(self, inner: AsyncScan) -> None:
        self._inner = inner

    @property
    def in_step(self) -> bool:
        """See `AsyncScan.in_step`."""
        return self._inner.in_step

    @property
    def level_with(self) -> Mapping[str, float]:
        """See `AsyncScan.level_with`."""
        return self._inner.level_with

    @property
    def conflicts(self) -> Mapping[str, Record | Deletion]:
        """See `AsyncScan.conflicts`."""
        return self._inner.conflicts

    def __iter__(self) -> "Scan":
        return self

    def __next__(self) -> Record:
        try:
            return _finish(self._inner.__anext__())
        except StopAsyncIteration:
            raise StopIteration from None


class _NeverSuspends(AsyncClient):
    _transport = BlockingTransport


class Client:
    """A blocking client of one node, with the calls of `AsyncClient`. Threads may share it."""

    def __init__(self, node: str | os.PathLike[str] | None = None, *, patience: float = 10.0) -> None:
        """Takes the same arguments as `AsyncClient`."""
        self._inner = _NeverSuspends(node, patience=patience)

    write = _block(AsyncClient.write)
    write_batch = _block(AsyncClient.write_batch)
    delete = _block(AsyncClient.delete)
    delete_prefix = _block(AsyncClient.delete_prefix)
    wait_replicated = _block(AsyncClient.wait_replicated)
    wait_received = _block(AsyncClient.wait_received)
    confirm = _block(AsyncClient.confirm)
    get = _block(AsyncClient.get)
    get_each_origin = _block(AsyncClient.get_each_origin)
    fetch = _block(AsyncClient.fetch)
    acknowledge = _block(AsyncClient.acknowledge)
    delete_cursor = _block(AsyncClient.delete_cursor)
    call = _block(AsyncClient.call)
    send_file = _block(AsyncClient.send_file)
    receive_file = _block(AsyncClient.receive_file)
    remove_file = _block(AsyncClient.remove_file)
    transfers = _block(AsyncClient.transfers)
    claim = _block(AsyncClient.claim)
    claim_any = _block(AsyncClient.claim_any)
    release = _block(AsyncClient.release)
    complete = _block(AsyncClient.complete)
    held = _block(AsyncClient.held)
    my_tasks = _block(AsyncClient.my_tasks)
    revoke = _block(AsyncClient.revoke)
    change_team = _block(AsyncClient.change_team)
    resume = _block(AsyncClient.resume)
    retire = _block(AsyncClient.retire)
    close_tasks = _block(AsyncClient.close_tasks)
    claims = _block(AsyncClient.claims)
    status = _block(AsyncClient.status)
    team_status = _block(AsyncClient.team_status)
    close = _block(AsyncClient.close)
    save_floors = _forward(AsyncClient.save_floors)
    restore_floors = _forward(AsyncClient.restore_floors)
    forget_floors = _forward(AsyncClient.forget_floors)

    def scan(self, kind: str, prefix: str = "", *, each_origin: bool = False) -> Scan:
        """The current values of the keys that start with `prefix`, in order of key. It is no snapshot."""
        return Scan(self._inner.scan(kind, prefix, each_origin=each_origin))

    def want(self, kind: str, keys: str | Iterable[str] = (), *, prefix: str | Iterable[str] = ()) -> Want:
        """Has the team send some values first, until the want is closed. See `AsyncClient.want`."""
        return Want(_finish(self._inner.want(kind, keys, prefix=prefix)))

    def subscribe(
        self,
        kinds: str | Iterable[str],
        *,
        token: bytes | None = None,
        cursor: str | None = None,
        now: bool = False,
        follow: bool = True,
    ) -> Subscription:
        """Follows the records of some types. See `AsyncClient.subscribe`."""
        opening = self._inner.subscribe(kinds, token=token, cursor=cursor, now=now, follow=follow)
        return Subscription(_finish(opening))

    def serve(self, kind: str) -> Requests:
        """Takes the commands of one type that are for this node. See `AsyncClient.serve`."""
        return Requests(_finish(self._inner.serve(kind)))

    def watch_claims(self) -> ClaimWatch:
        """Gives every known task, and then each change. It waits out any restart of the node."""
        return ClaimWatch(_finish(self._inner.watch_claims()))

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
