"""One node's process and disk, and what can be done to them."""

import asyncio
import base64
import contextlib
import json
import signal
import subprocess
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from .disk import FAULTS, Disk
from .record import Event, Recorder, is_loading, name_of, now

DISK_ACTIONS = ("keep", "back-up", "join", *FAULTS)
PATIENCE = 120.0
WATCH_SECONDS = 2
_DAMAGED = 3
"""The exit status of `rille check` and `rille export` on a damaged log."""


def _name_of_export(record: Event) -> str:
    payload = record["text"].encode() if "text" in record else base64.b64decode(record["base64"])
    return name_of(record["type"], record["origin"], record["key"], payload)


def _catches_sigterm(pid: int) -> bool:
    caught = Path(f"/proc/{pid}/status").read_text().partition("SigCgt:")[2].split()[0]
    return bool(int(caught, 16) >> (signal.SIGTERM - 1) & 1)


class Machine:
    def __init__(self, binary: Path, directory: Path, recorder: Recorder) -> None:
        self.directory = directory
        self.binary = binary
        self._recorder = recorder
        self._options: list[str] = []
        self._process: subprocess.Popen[bytes] | None = None

    def step_clock(self, offset: str) -> None:
        """Sets the node's wall clock off from its next start."""
        self._options = [f"--clock-offset={offset}"]
        self._recorder.note("clock", offset=offset)

    async def start(self, action: str = "keep") -> None:
        """Notes what the last boot left on the disk, does `action` to it, and starts the node."""
        await asyncio.to_thread(self._prepare, action)
        self._recorder.note("boot")
        self._run(self.directory)

    def _run(self, directory: Path) -> None:
        with self._recorder.path.with_suffix(".log").open("ab") as output:
            command = [str(self.binary), "node", str(directory), *self._options]
            self._process = subprocess.Popen(command, stdout=output, stderr=output)

    @contextlib.asynccontextmanager
    async def replaced_by(self, clone: Path) -> AsyncIterator[None]:
        """Runs another directory in place of the stopped node's. To the team, each swap is a disk fault."""
        await asyncio.to_thread(self.inspect)
        self._recorder.note("disk", action="clone")
        self._run(clone)
        yield
        self.kill()
        self._recorder.note("disk", action="clone")

    def _prepare(self, action: str) -> None:
        disk = Disk(self.directory)
        if action == "join" or not disk.log.exists():
            self._recorder.note("disk", action="join" if action == "join" else "wipe")
            return
        # A disk image has been put back already, so what the last boot left is gone.
        if action != "silent-restore":
            self.inspect()
        if action in ("back-up", "set-aside"):
            self._recorder.note("back-up")
        if action in FAULTS:
            self._recorder.note("disk", action=action)
        match action:
            case "back-up":
                disk.back_up()
            case "set-aside":
                disk.set_aside()
            case "moved-restore":
                disk.move_back()
            case "wipe":
                disk.wipe()
            case "remade":
                disk.remake()
            case "damage":
                disk.damage()
            case "copied-restore":
                disk.restore_copies()
            case "in-place-restore":
                disk.restore_in_place()
            case "announced-restore":
                disk.restore_in_place()
                self._examine("restored", self.directory)

    def back_up_running(self) -> None:
        """Notes what `rille backup` has copied, and keeps that for the next restore."""
        with tempfile.TemporaryDirectory(dir=self.directory.parents[1]) as folder:
            copy, since = Path(folder) / "copy", now()
            self._examine("backup", copy, f"--node={self.directory}")
            if copy.exists():
                ended, key = now(), (self.directory / "team.key").read_bytes().strip()
                has_key = any(key in file.read_bytes() for file in copy.rglob("*") if file.is_file())
                self._recorder.note("snapshot", since=since, t=ended, has_key=has_key, **self._export(copy))
                self._recorder.note("back-up", t=since)
                Disk(self.directory).back_up(copy)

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
        """Asks the node to stop, as its service manager would. No program can catch a signal as it starts."""
        limit = now() + PATIENCE
        while self._process and self._process.poll() is None and now() < limit:
            if _catches_sigterm(self._process.pid):
                break
            await asyncio.sleep(0.001)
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

    def inspect(self) -> None:
        """Reads the disk before any peer can make up for a loss."""
        if not Disk(self.directory).segments():
            # A wiped node was stopped before it had made its log. Any write that it saved counts as lost.
            self._recorder.note("inspection", held=[])
            return
        self._recorder.note("inspection", **self._export(self.directory))

    def _export(self, directory: Path) -> Event:
        self._examine("check", directory)
        lines = [json.loads(line) for line in self._examine("export", directory).splitlines()]
        held = [_name_of_export(line) for line in lines if "text" in line or "base64" in line]
        gaps = [
            [line["type"], line["origin"], int(line["boot"], 16), line.get("seq", 0)]
            for line in lines
            if line.get("gap")
        ]
        return {"held": held, "gaps": gaps}

    def _examine(self, command: str, *words: str | Path) -> bytes:
        result = subprocess.run([self.binary, command, *words], capture_output=True)
        if result.returncode != 0:
            why = f"rille {command} says: {(result.stderr or result.stdout).decode()}"
            self._recorder.note("damaged" if result.returncode == _DAMAGED else "crash", why=why)
        return result.stdout

    def note_traffic(self) -> int | None:
        """Notes the bytes of records that this boot has sent, which the Python client does not tell."""
        command = [str(self.binary), "status", "--json", "--node", str(self.directory)]
        if (result := subprocess.run(command, capture_output=True)).returncode != 0:
            return None
        counters = json.loads(result.stdout)["counters"]
        sent: int = counters["sent_bulk"] + counters["sent_urgent"]
        self._recorder.note("traffic", sent=sent)
        return sent

    async def watch(self) -> None:
        """Notes an exit at any time, and the traffic once the load has ended."""
        while True:
            await asyncio.sleep(WATCH_SECONDS)
            self.note_any_exit()
            if not is_loading(self._recorder.path.parent):
                await asyncio.to_thread(self.note_traffic)
