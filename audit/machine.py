"""One node's process and disk, and what can be done to them."""

import asyncio
import base64
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import rille

from . import team
from .record import Event, Recorder, describe, name_of, now

DISK_ACTIONS = ("keep", "back-up", "roll-back", "wipe", "damage")
PATIENCE = 120.0
WATCH_SECONDS = 2
_DAMAGED = 3
"""The exit status of `rille check` and `rille export` on a damaged log."""
_BLOCK_BYTES = 4096


def _copy_durably(source: str, target: str) -> None:
    """A power cut must not tear what the audit itself has put on the disk."""
    with open(shutil.copy(source, target), "rb") as file:
        os.fsync(file.fileno())


def _damage(log: Path) -> None:
    """Ruins a block of some segment, at a place that is not just room set aside."""
    segments = {segment: len(segment.read_bytes().rstrip(b"\0")) for segment in log.glob("*.log")}
    [segment] = random.choices(list(segments), list(segments.values()))
    start = random.randrange(0, segments[segment], _BLOCK_BYTES)
    with segment.open("r+b") as file:
        file.seek(start)
        file.write(os.urandom(min(_BLOCK_BYTES, segments[segment] - start)))
        file.flush()
        os.fsync(file.fileno())


def _name_of_export(record: Event) -> str:
    payload = record["text"].encode() if "text" in record else base64.b64decode(record["base64"])
    return name_of(record["type"], record["origin"], record["key"], payload)


async def _read_alone(client: rille.AsyncClient) -> str:
    try:
        return "in step" if (await client.get("latest.key", "any")).in_step else "not in step"
    except rille.CatchingUp:
        return "catching up"


class Machine:
    def __init__(self, binary: Path, directory: Path, recorder: Recorder, options: list[str]) -> None:
        self.directory = directory
        self._binary = binary
        self._options = options
        self._recorder = recorder
        self._process: subprocess.Popen[bytes] | None = None

    async def start(self, disk: str = "keep") -> None:
        """Notes what the last boot left on the disk, does `disk` to it, and starts the node."""
        log, backup = self.directory / "log", self.directory / "backup"
        if log.exists():
            await self._inspect()
        else:
            disk = "wipe"
        if disk == "back-up":
            shutil.rmtree(backup, ignore_errors=True)
            shutil.copytree(log, backup, copy_function=_copy_durably)
        elif disk == "damage":
            self._recorder.note("disk", action=disk)
            _damage(log)
        elif disk != "keep":
            self._recorder.note("disk", action=disk)
            shutil.rmtree(log, ignore_errors=True)
            if disk == "roll-back":
                shutil.copytree(backup, log, copy_function=_copy_durably)
        with self._recorder.path.with_suffix(".log").open("ab") as output:
            command = [str(self._binary), "node", str(self.directory), *self._options]
            self._process = subprocess.Popen(command, stdout=output, stderr=output)

    def signal(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    def kill(self) -> None:
        self.note_any_exit()
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None
            self._recorder.note("stop")

    async def terminate(self) -> None:
        """Asks the node to stop, as its service manager would."""
        self.signal(signal.SIGTERM)
        try:
            if self._process:
                await asyncio.to_thread(self._process.wait, PATIENCE)
        except subprocess.TimeoutExpired:
            self._recorder.note("crash", why="the node did not stop on SIGTERM")
        self.kill()

    def note_any_exit(self) -> None:
        # SIGKILL and SIGTERM come from whoever injects faults, and the latter ends in status 0.
        if self._process and self._process.poll() not in (None, 0, -signal.SIGKILL):
            self._recorder.note("crash", why=f"the node exited with {self._process.returncode}")
            self._process = None

    async def _inspect(self) -> None:
        """Reads a copy of the disk through a node without a radio, so no peer can make up for a loss."""
        with tempfile.TemporaryDirectory() as scratch:
            copy = Path(scratch)
            shutil.copytree(self.directory / "log", copy / "log")
            for name in ("team.key", "node.name"):
                shutil.copy(self.directory / name, copy)
            (copy / "team.toml").write_text(
                team.without_transport((self.directory / "team.toml").read_text())
            )
            self._examine("check", copy)
            # A restart expires time-sensitive records, so only an export shows them.
            lines = self._examine("export", copy, *(f"--type={kind}" for kind in team.URGENT)).splitlines()
            urgent = [_name_of_export(record) for record in map(json.loads, lines) if "gap" not in record]
            process = subprocess.Popen([self._binary, "node", copy], stderr=subprocess.DEVNULL)
            try:
                async with rille.AsyncClient(copy, patience=PATIENCE) as client:
                    events = await client.subscribe(team.BULK, follow=False)
                    held = [
                        describe(event)["name"] async for event in events if isinstance(event, rille.Record)
                    ]
                    read = await _read_alone(client)
            finally:
                process.kill()
                process.wait()
        self._recorder.note("inspection", held=urgent + held, read=read)

    def _examine(self, command: str, *arguments: Path | str) -> bytes:
        result = subprocess.run([self._binary, command, *arguments], capture_output=True)
        if result.returncode != 0:
            why = f"rille {command} says: {(result.stderr or result.stdout).decode()}"
            self._recorder.note("damaged" if result.returncode == _DAMAGED else "crash", why=why)
        return result.stdout

    def note_traffic(self) -> None:
        """Notes the bytes of records that this boot has sent, which the Python client does not tell."""
        command = [str(self._binary), "status", "--json", "--node", str(self.directory)]
        if (result := subprocess.run(command, capture_output=True)).returncode == 0:
            counters = json.loads(result.stdout)["counters"]
            self._recorder.note("traffic", sent=counters["sent_bulk"] + counters["sent_urgent"])

    async def watch(self, until: float) -> None:
        """Notes an exit at any time, and the traffic once the load has ended."""
        while True:
            await asyncio.sleep(WATCH_SECONDS)
            self.note_any_exit()
            if now() > until:
                await asyncio.to_thread(self.note_traffic)
