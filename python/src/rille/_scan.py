"""A scan in progress."""

from collections import deque
from collections.abc import Awaitable, Callable, Mapping

from . import rille_pb2 as proto
from ._progress import Floors
from ._records import Deletion, Record, conflicts_from, levels_from, record_from


class AsyncScan:
    """An iterator of current values, which reads them a page at a time.

    After an error or a cancellation it goes on where it was.
    """

    def __init__(
        self,
        floors: Floors,
        read_page: Callable[[str], Awaitable[proto.Values]],
        read_key: Callable[[str], Awaitable[proto.Values]],
        each_origin: bool,
    ) -> None:
        self._floors = floors
        self._read_page = read_page
        self._read_key = read_key
        self._each_origin = each_origin
        # Where the next page starts, if there is one.
        self._start: str | None = ""
        self._records: deque[Record] = deque()
        # The version that has been read of each key and origin of this page, and those that were handed over.
        self._read: dict[tuple[str, str], int] = {}
        self._given: set[tuple[str, str]] = set()
        self._in_step: bool | None = None
        self._level_with: dict[str, float] | None = None
        self._conflicts: dict[str, Record | Deletion] = {}

    @property
    def in_step(self) -> bool:
        """Whether every page so far was `in_step`, as in `Value`. False until the iteration begins."""
        return bool(self._in_step)

    @property
    def level_with(self) -> Mapping[str, float]:
        """As in `Value`, with the greatest age of any page so far. Empty until the iteration begins."""
        return self._level_with or {}

    @property
    def conflicts(self) -> Mapping[str, Record | Deletion]:
        """As in `Value`, for the pages so far. A key's is there before its record is handed over."""
        return self._conflicts

    def __aiter__(self) -> "AsyncScan":
        return self

    async def __anext__(self) -> Record:
        while self._records or self._start is not None:
            if not self._records:
                page = await self._read_page(self._start or "")
                self._read, self._given = {}, set()
                self._take(page, page.next if page.HasField("next") else None, [])
                continue
            key = self._records[0].key
            if self._is_outdated(self._records[0]):
                values = await self._read_key(key)
                self._conflicts.pop(key, None)
                if not self._take(values, self._start, [it for it in self._records if it.key != key]):
                    continue
            record = self._records[0]
            is_alive = not record.is_expired()
            if self._each_origin:
                self._given |= {(key, record.id.origin)}
            # No signal's handler runs between this and the return.
            del self._records[0]
            if is_alive:
                return record
        raise StopAsyncIteration

    def _take(self, values: proto.Values, start: str | None, rest: list[Record]) -> bool:
        """Puts the records that have yet to be handed over before `rest`. Returns whether there are any."""
        records = [
            record_from(each) for each in values.records if (each.key, each.id.origin) not in self._given
        ]
        read = self._read | {(record.key, record.id.origin): record.version for record in records}
        self._in_step = values.in_step and self._in_step is not False
        conflicts = conflicts_from(values).items()
        self._conflicts.update(each for each in conflicts if start is None or each[0] < start)
        levels = levels_from(values)
        before = levels if self._level_with is None else self._level_with
        self._level_with = {node: max(age, before[node]) for node, age in levels.items() if node in before}
        # In one step, so that a signal's exception loses none.
        self._records, self._read, self._start = deque(records + rest), read, start
        return bool(records)

    def _is_outdated(self, record: Record) -> bool:
        """Whether a newer value, a deletion of the key or a suspend has come since this one was read."""
        if record._missed() or record.version < self._floors.of_prefixes(record.id.kind, record.key):
            return True
        floors = self._floors.above(record.id.kind, record.key, record.version)
        return any(floor > self._read.get((record.key, origin), 0) for origin, floor in floors)
