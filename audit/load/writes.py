"""Writes of every type, some beyond a limit, and waits for their replication."""

import asyncio
import os

import rille

from .. import team
from ..record import name_of
from .application import HOT_KEYS, Application

_BULK_WRITES_A_SECOND = 3
_URGENT_WRITES_A_SECOND = 8
_EMPTY_SHARE = 0.03


async def play(application: Application) -> None:
    waits: set[asyncio.Task[None]] = set()
    await asyncio.gather(*(_Writer(application, kind, waits).play() for kind in team.KINDS))
    application.recorder.note("finished", part="writes")
    await asyncio.gather(*waits)


class _Writer:
    """Makes one call at a time, so the order of its calls is the order of the stream."""

    def __init__(self, application: Application, kind: str, waits: set[asyncio.Task[None]]) -> None:
        self._application = application
        self._random = application.random
        self._kind = kind
        self._waits = waits

    async def play(self) -> None:
        rate = _URGENT_WRITES_A_SECOND if team.is_urgent(self._kind) else _BULK_WRITES_A_SECOND
        while self._application.is_loading():
            await self._write(self._batch())
            await self._application.idle(1 / rate)
        # However full the disk was, a healed team makes room for more.
        while not await self._write([self._record(self._kind, 100)]):
            await self._application.idle(0.5)

    def _batch(self) -> list[rille.NewRecord]:
        kind, luck = self._kind, self._random.random()
        if team.is_urgent(kind):
            if luck < 0.02:
                return [self._record(kind, 20), self._record(kind, team.URGENT_MAX_BYTES + 1)]
            if luck < 0.03:
                return [self._record(kind, 20) for _ in range(4 * team.URGENT_MAX_RATE)]
            return [self._record(kind, self._random.choice([60, 60, 60, 200, team.URGENT_MAX_BYTES]))]
        if kind == "all.key":
            largest = min(team.MAX_RECORD_BYTES, self._application.team.budget // 8)
            mean = self._application.bytes_a_second / _BULK_WRITES_A_SECOND
            # A fifth of the bytes go in records of the largest size.
            if luck < 0.2 * mean / largest:
                return [self._record(kind, largest)]
            return [self._record(kind, self._random.randint(0, int(1.6 * mean)))]
        sizes = [16, 100, 100, 1400, 3000]
        return [self._record(kind, self._random.choice(sizes)) for _ in range(5 if luck < 0.1 else 1)]

    def _record(self, kind: str, size: int) -> rille.NewRecord:
        if size <= team.URGENT_MAX_BYTES and self._random.random() < _EMPTY_SHARE:
            size = 0
        # Without a payload, only a key of its own can tell a record from all others.
        if team.policy(kind) == "all" or size < 16:
            key = os.urandom(8).hex()
        else:
            key = self._random.choice([*HOT_KEYS, f"own/{self._application.team.me}"])
        compressible = size < 10_000 and self._random.random() < 0.3
        payload = (os.urandom(16) + bytes(size))[:size] if compressible else os.urandom(size)
        return rille.NewRecord(kind, key, payload)

    async def _write(self, batch: list[rille.NewRecord]) -> bool:
        recorder, me = self._application.recorder, self._application.team.me
        names = [name_of(kind, me, key, payload) for kind, key, payload in batch]
        records = [[name, new.key, len(new.payload)] for name, new in zip(names, batch, strict=True)]
        call = recorder.call("write", kind=self._kind, records=records)
        try:
            receipts = await self._application.client.write_batch(batch)
        except rille.Error as error:
            recorder.fail(call, error)
            return False
        recorder.note("answer", call=call, receipts=[[receipt.id, receipt.version] for receipt in receipts])
        if team.policy(self._kind) != "none" and self._random.random() < 0.3:
            self._waits.add(asyncio.create_task(self._wait(names[-1], receipts[-1])))
        return True

    async def _wait(self, name: str, receipt: rille.Receipt) -> None:
        recorder = self._application.recorder
        call = recorder.call("wait", name=name)
        try:
            recorder.note(
                "answer", call=call, replicated=await self._application.client.wait_replicated(receipt)
            )
        except rille.Error as error:
            recorder.fail(call, error)
