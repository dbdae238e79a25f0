"""Writes of every type, alone and in batches, some beyond a limit, and waits for their replication."""

import asyncio
import contextlib
import os

import rille

from .. import team
from ..record import name_of
from .application import HOT_KEYS, Application

_BULK_WRITES_A_SECOND = 3
_URGENT_WRITES_A_SECOND = 8
_MIXED_BATCHES_A_SECOND = 1
_EMPTY_SHARE = 0.03


async def play(application: Application) -> None:
    writer = _Writer(application)
    await asyncio.gather(writer.mix(), *(writer.play(kind) for kind in team.KINDS))
    application.recorder.note("finished", part="writes")
    await asyncio.gather(*writer.waits)


class _Writer:
    """Makes one call at a time for each type, so the order of its calls is the order of the stream."""

    def __init__(self, application: Application) -> None:
        self._application = application
        self._random = application.random
        self._turns = {kind: asyncio.Lock() for kind in team.KINDS}
        self.waits: set[asyncio.Task[None]] = set()

    async def play(self, kind: str) -> None:
        rate = _URGENT_WRITES_A_SECOND if team.is_urgent(kind) else _BULK_WRITES_A_SECOND
        while self._application.is_loading():
            await self._write(self._batch(kind))
            await self._application.idle(1 / rate)
        # However full the disk was, a healed team makes room for more.
        while not await self._write([self._record(kind, 100)]):
            await self._application.idle(0.5)

    async def mix(self) -> None:
        """Writes batches in which types come in short runs, and may come again."""
        while self._application.is_loading():
            runs = self._random.choices(team.KINDS, k=self._random.randint(2, 4))
            batch = [self._record(kind, 60) for kind in runs for _ in range(self._random.randint(1, 2))]
            if self._random.random() < 0.05:
                batch.append(self._record(self._random.choice(team.URGENT), team.URGENT_MAX_BYTES + 1))
            await self._write(batch)
            await self._application.idle(1 / _MIXED_BATCHES_A_SECOND)

    def _batch(self, kind: str) -> list[rille.NewRecord]:
        luck = self._random.random()
        if team.is_urgent(kind):
            if luck < 0.02:
                return [self._record(kind, 20), self._record(kind, team.URGENT_MAX_BYTES + 1)]
            if luck < 0.03:
                return [self._record(kind, 20) for _ in range(4 * team.URGENT_MAX_RATE)]
            sizes = [60, 60, 60, 200, team.URGENT_MAX_BYTES]
            return [self._record(kind, self._random.choice(sizes)) for _ in range(3 if luck < 0.06 else 1)]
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
        if size < 16:
            key = os.urandom(8).hex()
        elif team.policy(kind) == "all":
            key = os.urandom(8).hex() if self._random.random() < 0.3 else ""
        else:
            key = self._random.choice([*HOT_KEYS, f"own/{self._application.team.me}"])
        compressible = size < 10_000 and self._random.random() < 0.3
        payload = (os.urandom(16) + bytes(size))[:size] if compressible else os.urandom(size)
        return rille.NewRecord(kind, key, payload)

    async def _write(self, batch: list[rille.NewRecord]) -> bool:
        async with contextlib.AsyncExitStack() as turns:
            for kind in sorted({new.kind for new in batch}):
                await turns.enter_async_context(self._turns[kind])
            return await self._call(batch)

    async def _call(self, batch: list[rille.NewRecord]) -> bool:
        recorder, me = self._application.recorder, self._application.team.me
        names = [name_of(kind, me, key, payload) for kind, key, payload in batch]
        records = [
            [name, new.kind, new.key, len(new.payload)] for name, new in zip(names, batch, strict=True)
        ]
        call = recorder.call("write", records=records)
        try:
            receipts = await self._application.client.write_batch(batch)
        except rille.Error as error:
            recorder.fail(call, error)
            return False
        recorder.note("answer", call=call, receipts=[[receipt.id, receipt.version] for receipt in receipts])
        if team.policy(batch[-1].kind) != "none" and self._random.random() < 0.3:
            self.waits.add(asyncio.create_task(self._wait(names[-1], receipts[-1])))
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
