"""What people do to a running team: retire a node, add one, revise it, and present foreign state."""

import asyncio
import contextlib
import json
import math
import random
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path

import rille
from rille import rille_pb2 as proto

from . import team
from .load.application import HOT_KEYS
from .load.claims import keepsake
from .record import Recorder

_CLONE_SECONDS = 10
"""Time enough for a restored node to recover, and to be granted a task."""
_UNKNOWN = 4
"""The exit status of a command whose outcome is unknown."""
_TAG_BYTES = 3
"""A saved token or set of floors is a tag, and then the message of the `.proto`."""


async def retire(
    directory: Path, recorder: Recorder, dead: str, *, force: bool = True, is_heard: bool = False
) -> bool:
    """Returns whether it was done. `is_heard` says that the node runs, in everybody's range."""
    async with rille.AsyncClient(directory, patience=math.inf) as client:
        call = recorder.call("retire", dead=dead, force=force, is_heard=is_heard)
        try:
            await client.retire(dead, force=force)
        except (rille.Invalid, rille.OutcomeUnknown) as error:
            recorder.fail(call, error)
            return False
        recorder.note("answer", call=call)
        return True


async def change_key(binary: Path, directory: Path, *options: str) -> None:
    command = [str(binary), "key", "change", str(directory), *options]
    await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


async def claim_on_clone(directory: Path, recorder: Recorder) -> None:
    """Asks for the task that the original keeps, and for a free one."""

    async def claim(task: str) -> None:
        try:
            outcome = type(await client.claim(task, timeout=_CLONE_SECONDS)).__name__
        except (rille.Error, TimeoutError) as error:
            outcome = type(error).__name__
        recorder.note("clone's claim", task=task, outcome=outcome)

    async with rille.AsyncClient(directory, patience=math.inf) as client:
        await client.status()
        await asyncio.gather(claim(keepsake(recorder.node)), claim("left-to-the-clone"))


async def add(binary: Path, directory: Path, recorder: Recorder, newcomer: str) -> None:
    """Adds `NAME[=ADDRESS]`, and makes its directory beside this node's."""
    call = recorder.call("add", newcomer=newcomer.partition("=")[0])
    options = [f"--add={newcomer}", f"--into={directory.parent}", f"--node={directory}", "--patience=1h"]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        binary, "team", "change", *options, stdout=pipe, stderr=pipe
    )
    try:
        _, complaint = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    failure = {"error": "Failed", "text": complaint.decode()} if process.returncode else {}
    recorder.note("answer", call=call, **failure)


async def revise(binary: Path, directory: Path, recorder: Recorder) -> None:
    """Adds a type that nobody writes, and changes whether one of the busy types is compressed."""

    async def run(*words: str) -> subprocess.CompletedProcess[str]:
        command = [str(binary), "team", *words, f"--node={directory}", "--patience=30s"]
        return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)

    if (shown := await run("show")).returncode:
        recorder.note("crash", why=f"rille team show says: {shown.stderr}")
        return
    file = tomllib.loads(shown.stdout)
    busy = random.choice([kind for kind in file["type"] if kind["name"] in team.KINDS])
    table = re.compile(rf'name = "{re.escape(busy["name"])}"\n(?:.+\n)*')
    setting = f"compress = {str(not busy.get('compress', True)).lower()}\n"
    text = table.sub(lambda found: setting + re.sub(r"compress = .*\n", "", found[0]), shown.stdout)
    kind = f"{team.ADDED}{random.getrandbits(32):x}"
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as edit:
        print(
            text,
            "[[type]]",
            f'name = "{kind}"',
            'policy = "all"',
            'urgency = "key"',
            sep="\n",
            file=edit,
            flush=True,
        )
        call = recorder.call("revise", follows=file["revision"], kind=kind)
        done = await run("apply", edit.name, "--json", "--timeout=20s")
    if done.returncode:
        error = "OutcomeUnknown" if done.returncode == _UNKNOWN else "Invalid"
        recorder.note("answer", call=call, error=error, text=done.stderr)
    else:
        recorder.note("answer", call=call, revision=json.loads(done.stdout)["revision"])


async def present_forgeries(directory: Path, recorder: Recorder) -> None:
    """Presents tokens and floors that no node of this team gave out. Any answer will do for this client."""
    recorder.note("forgery")
    async with rille.AsyncClient(directory, patience=math.inf) as client:
        async with await client.subscribe(team.KINDS, now=True) as events:
            true = events.token()
        foreign, ahead = (proto.Token.FromString(true[_TAG_BYTES:]) for _ in range(2))
        for mark in foreign.marks:
            mark.boot = random.getrandbits(48)
        for mark in ahead.marks:
            mark.seq, mark.version = mark.seq + 10**6, mark.version + 10**12
        floors = [
            proto.Floor(kind=kind, key=key, origin=origin, version=1 << 61)
            for kind in (team.TILE, team.POSE)
            for key in HOT_KEYS
            for origin in team.Team.of(directory).founders
        ]
        client.restore_floors(client.save_floors() + proto.Floors(floors=floors).SerializeToString())
        for forged in (foreign, ahead):
            token = true[:_TAG_BYTES] + forged.SerializeToString()
            with contextlib.suppress(rille.Error, TimeoutError):
                async with await client.subscribe(team.KINDS, token=token) as events:
                    await events.next(timeout=0.5)
        for kind in (team.TILE, team.POSE):
            with contextlib.suppress(rille.Error):
                await client.get(kind, HOT_KEYS[0])
