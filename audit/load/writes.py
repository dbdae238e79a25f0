"""Poses, tiles, hot keys, batches, floods and deletions, some beyond a limit, and waits for teammates."""

import asyncio
import contextlib
import os
import struct

import rille

from .. import team
from ..record import Recorder, name_of, now
from .application import HOT_KEYS, TILES, Application

_WRITES_A_SECOND = {team.POSE: 10, "all.time-sensitive": 2, "none.time-sensitive": 2, team.TILE: 1.5}
"""Every other type is written once a second."""
_EMPTY_SHARE = 0.03
_PREFIX_SHARE = 0.3
_TILE_SIDE = 128
_FLOOD_PERIOD, _FLOOD_SECONDS = 40, 6
_SECONDS_A_LARGE_BATCH = 12


def large_batch() -> list[rille.NewRecord]:
    """Takes several commits. Most of it is never sent, so it fills the budget and not the air."""
    local = [rille.NewRecord("none.key", "", os.urandom(100_000)) for _ in range(12)]
    first, last = (rille.NewRecord(team.IMAGE, "", os.urandom(100)) for _ in range(2))
    return [first, *local, last]


async def write(
    client: rille.AsyncClient, recorder: Recorder, batch: list[rille.NewRecord]
) -> tuple[str, rille.Receipt] | None:
    """Returns the name and the receipt of the last record, if the batch was saved."""
    names = [name_of(kind, recorder.node, key, payload) for kind, key, payload in batch]
    records = [[name, new.kind, new.key, len(new.payload)] for name, new in zip(names, batch, strict=True)]
    call = recorder.call("write", records=records)
    try:
        receipts = await client.write_batch(batch)
    except rille.Error as error:
        recorder.fail(call, error)
        return None
    recorder.note("answer", call=call, receipts=[[receipt.id, receipt.version] for receipt in receipts])
    return names[-1], receipts[-1]


async def play(application: Application) -> None:
    writer = _Writer(application)
    steady = (writer.play(kind) for kind in team.KINDS if kind != team.FLOOD)
    await asyncio.gather(writer.mix(), writer.flood(), writer.large_batches(), writer.delete(), *steady)
    application.recorder.note("finished", part="writes")
    await asyncio.gather(*writer.waits)


class _Writer:
    """Makes one call at a time for each type with values, so that a later call writes a later value."""

    def __init__(self, application: Application) -> None:
        self._application = application
        self._random = application.random
        self._turns = {kind: asyncio.Lock() for kind in team.KINDS if team.policy(kind) == "latest"}
        self._tiles: dict[str, bytearray] = {}
        self.waits: set[asyncio.Task[None]] = set()

    async def play(self, kind: str) -> None:
        if kind == team.TILE and self._application.is_first_start:
            await self._write([self._tile(key) for key in TILES])
        period = 1 / _WRITES_A_SECOND.get(kind, 1)
        while self._application.is_loading():
            due = now() + (period if kind == team.POSE else self._random.uniform(0, 2 * period))
            await self._write(self._batch(kind))
            await asyncio.sleep(due - now())
        # However full the disk was, a healed team makes room for more.
        while not await self._write([self._record(kind, 100)]):
            await self._application.idle(0.5)

    async def mix(self) -> None:
        """Writes batches in which types come in short runs, and may come again."""
        while self._application.is_loading():
            runs = self._random.choices(team.PLAIN, k=self._random.randint(2, 4))
            batch = [self._record(kind, 60) for kind in runs for _ in range(self._random.randint(1, 2))]
            if self._random.random() < 0.05:
                batch.append(self._record(self._random.choice(team.URGENT), team.URGENT_MAX_BYTES + 1))
            await self._write(batch)
            await self._application.idle(1)

    async def flood(self) -> None:
        """All nodes at once ask for half a megabit a second each."""
        while self._application.is_loading():
            if now() % _FLOOD_PERIOD < _FLOOD_SECONDS:
                await self._write([rille.NewRecord(team.FLOOD, key, os.urandom(500)) for key in "abcdef"])
            await asyncio.sleep(0.05)

    async def large_batches(self) -> None:
        """Writes one or two at once, beside the other calls for their types."""
        due = 0.0
        while self._application.is_loading():
            if now() > due:
                await asyncio.gather(*(self._write(large_batch()) for _ in range(self._random.randint(1, 2))))
                due = now() + self._random.uniform(0, 2 * _SECONDS_A_LARGE_BATCH)
            await asyncio.sleep(0.5)

    async def delete(self) -> None:
        application, recorder = self._application, self._application.recorder
        while application.is_loading():
            async with self._turns[team.NOTE]:
                key = application.key(team.NOTE)
                may_be_prefix = application.deletes_prefixes and application.is_upgraded()
                is_prefix = may_be_prefix and self._random.random() < _PREFIX_SHARE
                if is_prefix:
                    key = self._random.choices([key, key[:-1], "note/", ""], [12, 6, 1, 1])[0]
                delete = application.client.delete_prefix if is_prefix else application.client.delete
                call = recorder.call("delete", key=key, is_prefix=is_prefix)
                try:
                    receipt = await delete(team.NOTE, key)
                    recorder.note("answer", call=call, id=receipt.id, version=receipt.version)
                except rille.Error as error:
                    recorder.fail(call, error)
            await application.idle(3)

    def _batch(self, kind: str) -> list[rille.NewRecord]:
        luck = self._random.random()
        if team.is_urgent(kind):
            if luck < 0.01:
                return [self._record(kind, 20), self._record(kind, team.URGENT_MAX_BYTES + 1)]
            if luck < 0.015:
                return [self._record(kind, 20) for _ in range(4 * team.URGENT_MAX_RATE)]
            if kind == team.POSE:
                pose = struct.pack("<d4f", now(), *(self._random.gauss(9, 0.1) for _ in range(4)))
                return [rille.NewRecord(kind, self._application.own_key, pose + bytes(40))]
            sizes = [60, 60, 60, 200, team.URGENT_MAX_BYTES]
            return [self._record(kind, self._random.choice(sizes)) for _ in range(3 if luck < 0.06 else 1)]
        if kind == team.TILE and luck < 0.8:
            return [self._tile(self._application.key(kind))]
        if kind == team.IMAGE:
            mean = self._application.bytes_a_second
            size = 20 * mean if luck < 0.01 else self._random.randint(0, int(1.6 * mean))
            return [self._record(kind, size)]
        sizes = [16, 60, 100, 100, 200, 1400]
        return [self._record(kind, self._random.choice(sizes)) for _ in range(3 if luck < 0.1 else 1)]

    def _tile(self, key: str) -> rille.NewRecord:
        """An occupancy grid, of which each write has seen a few more patches."""
        cells = self._tiles.setdefault(key, bytearray(b"\xff" * _TILE_SIDE**2))
        for _ in range(3):
            x, y, side = (self._random.randrange(*span) for span in [(0, 96), (0, 96), (8, 32)])
            for start in range(y * _TILE_SIDE + x, (y + side) * _TILE_SIDE, _TILE_SIDE):
                cells[start : start + side] = self._random.choices([0, 100], [12, 1], k=side)
        return rille.NewRecord(team.TILE, key, os.urandom(16) + cells)

    def _record(self, kind: str, size: int) -> rille.NewRecord:
        if size <= team.URGENT_MAX_BYTES and self._random.random() < _EMPTY_SHARE:
            size = 0
        # Without a payload, only a key of its own can tell a record from all others.
        if size < 16:
            key = os.urandom(8).hex()
        elif team.policy(kind) == "all":
            key = os.urandom(8).hex() if self._random.random() < 0.3 else ""
        else:
            key = self._random.choice(HOT_KEYS) if kind == team.TILE else self._application.key(kind)
        compressible = size < 10_000 and self._random.random() < 0.3
        payload = (os.urandom(16) + bytes(size))[:size] if compressible else os.urandom(size)
        return rille.NewRecord(kind, key, payload)

    async def _write(self, batch: list[rille.NewRecord]) -> bool:
        application, kind = self._application, batch[-1].kind
        async with contextlib.AsyncExitStack() as turns:
            for each in sorted({new.kind for new in batch} & self._turns.keys()):
                await turns.enter_async_context(self._turns[each])
            saved = await write(application.client, application.recorder, batch)
        share = 0.1 if kind in (team.POSE, team.FLOOD) else 0.4
        if saved and team.policy(kind) != "none" and self._random.random() < share:
            peers = [node for node in application.nodes if node != application.team.me]
            peer = self._random.choice([node for node in peers if team.is_owed(kind, node)])
            self.waits.add(asyncio.create_task(self._wait(*saved, self._random.choice([None, None, peer]))))
        return bool(saved)

    async def _wait(self, name: str, receipt: rille.Receipt, peer: str | None) -> None:
        recorder, client = self._application.recorder, self._application.client
        call = recorder.call("wait", name=name, peer=peer)
        try:
            wait = client.wait_received(receipt, peer) if peer else client.wait_replicated(receipt)
            recorder.note("answer", call=call, replicated=bool(await wait))
        except rille.Error as error:
            recorder.fail(call, error)
