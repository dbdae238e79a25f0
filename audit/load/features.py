"""Wants, commands and files, in a mixed team."""

import asyncio
import contextlib
import hashlib
import os
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path

import rille

from .. import team
from ..record import describe, now
from .application import TILES, Application

_FILE_SIZES = [0, 300, 20_000, 150_000]


async def play(application: Application) -> None:
    streams = (_until_refused(application, part) for part in (_want, _serve))
    await asyncio.gather(*streams, *(part(application) for part in (_call, _send, _receive)))


async def _until_refused(application: Application, part: Callable[[Application], Awaitable[None]]) -> None:
    """Only a retired node may end it, which the checks judge."""
    call = application.recorder.call("stream")
    try:
        await part(application)
    except rille.Error as error:
        application.recorder.fail(call, error)


async def _want(application: Application) -> None:
    keys = application.random.sample(TILES, 5)
    by_prefix = application.random.random() < 0.3
    application.recorder.note("want", keys=TILES if by_prefix else keys)
    # With a client of its own, since the checks know what lifts the main one's floors.
    want = application.connect().want(team.TILE, keys, prefix=["tile/"] * by_prefix)
    async with await want as values:
        async for value in values:
            assert isinstance(value, rille.Record), "no tile is deleted"
            application.recorder.note("wanted", key=value.key, values=[describe(value)])


async def _call(application: Application) -> None:
    recorder, random = application.recorder, application.random
    while application.is_loading():
        to = random.choice(sorted({*application.team.founders, team.OBSERVER} - {application.team.me}))
        order, timeout = os.urandom(8), random.choice([0.3, 1.0, 2 * team.EXPIRY])
        call = recorder.call("command", to=to, order=order.hex(), timeout=timeout)
        try:
            async with asyncio.timeout(random.choice([None, None, random.uniform(0, 0.3)])):
                reply = await application.client.call(team.COMMAND, to, order, timeout=timeout)
            recorder.note("answer", call=call, reply=reply.hex())
        except TimeoutError:
            recorder.note("withdrawal", order=order.hex())
        except rille.Error as error:
            recorder.fail(call, error)
        await application.idle(1)


async def _serve(application: Application) -> None:
    async with await application.client.serve(team.COMMAND) as requests:
        asked = now()
        async for request in requests:
            reply = os.urandom(8)
            application.recorder.note("served", order=request.payload.hex(), reply=reply.hex(), asked=asked)
            with contextlib.suppress(rille.Error):
                await request.reply(reply)
            if application.random.random() < 0.1:
                await application.idle(1)
            asked = now()


async def _send(application: Application) -> None:
    recorder = application.recorder
    while application.is_loading():
        name, content = os.urandom(8).hex(), os.urandom(application.random.choice(_FILE_SIZES))
        with tempfile.NamedTemporaryFile(dir=recorder.path.parent) as file:
            Path(file.name).write_bytes(content)
            call = recorder.call("send", file=name, hash=hashlib.sha256(content).hexdigest())
            try:
                await application.client.send_file(team.FILE, file.name, name=name)
                recorder.note("answer", call=call)
            except rille.Error as error:
                recorder.fail(call, error)
        await application.idle(25)


async def _receive(application: Application) -> None:
    client, recorder = application.client, application.recorder
    while True:
        await asyncio.sleep(1)
        # A disk fault can take a file between two calls. The checks demand it in the end.
        with contextlib.suppress(rille.Error, TimeoutError):
            for file in await client.transfers():
                if file.state == file.STATE_WHOLE:
                    with tempfile.TemporaryDirectory(dir=recorder.path.parent) as folder:
                        await client.receive_file(team.FILE, file.name, into=folder, id=file.id, timeout=10)
                        content = Path(folder, file.name).read_bytes()
                    recorder.note("received", file=file.name, hash=hashlib.sha256(content).hexdigest())
                    await client.remove_file(team.FILE, file.name, id=file.id)
