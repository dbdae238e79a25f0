"""A scan in progress."""

from collections import deque
from collections.abc import AsyncIterator

from ._records import Record, Values


class AsyncScan:
    """An iterator of current values, which reads them a page at a time."""

    def __init__(self, pages: AsyncIterator[Values]) -> None:
        self._pages = pages
        self._records: deque[Record] = deque()
        self._in_step: bool | None = None

    @property
    def in_step(self) -> bool:
        """Whether every page so far was `in_step`, as in `Value`. False until the iteration begins."""
        return bool(self._in_step)

    def __aiter__(self) -> "AsyncScan":
        return self

    async def __anext__(self) -> Record:
        while True:
            while not self._records:
                page = await anext(self._pages)
                self._records.extend(page.records)
                self._in_step = page.in_step and self._in_step is not False
            if not (record := self._records.popleft()).is_expired():
                return record
