"""The record: files of JSON lines, one for each thing that an application did or was told."""

import contextlib
import hashlib
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import rille

FORMAT = 4
END_OF_LOAD = "enough"
Event = dict[str, Any]


def _boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


# A process that is held up between the two readings gets too high a difference, never too low.
_unix_at_boot = min(-_boot_time() + time.time() for _ in range(20))


def now() -> float:
    """Unix time that does not step."""
    return _unix_at_boot + _boot_time()


def clock() -> str:
    """Names the clock that `now` reads. A host has a new one after each boot."""
    return repr(_unix_at_boot)


def _share_clock(directory: Path) -> None:
    """Keeps to the time of the first process that recorded here since the kernel started."""
    global _unix_at_boot
    file = directory / f"clock-{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}"
    with contextlib.suppress(FileExistsError):
        file.symlink_to(clock())
    _unix_at_boot = float(os.readlink(file))


def is_loading(directory: Path) -> bool:
    """The load lasts until there is a file of this name beside the record."""
    return not (directory / END_OF_LOAD).exists()


def name_of(kind: str, origin: str, key: str, payload: bytes) -> str:
    """Names a write by its content, which the load never repeats. Any changed byte gives an unknown name."""
    return hashlib.sha256(f"{kind}\0{origin}\0{key}\0".encode() + payload).hexdigest()[:16]


def describe(record: rille.Record) -> Event:
    """A record that was handed over, without its payload."""
    name = name_of(record.id.kind, record.id.origin, record.key, record.payload)
    described: Event = {"id": record.id, "name": name, "version": record.version}
    if record.expires is not None:
        described["expires"] = _unix_at_boot + record.expires
    return described | {flag: True for flag in ("follows_break", "is_late") if getattr(record, flag)}


class Recorder:
    """Appends to one file. Each event is one system call, so killing the process loses none."""

    def __init__(self, path: Path, node: str) -> None:
        self.path = path
        self.node = node
        path.parent.mkdir(parents=True, exist_ok=True)
        _share_clock(path.parent)
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        self._calls = 0
        self._prefix = os.urandom(4).hex()
        # Ends any line that a kill cut short.
        os.write(self._file, b"\n")
        self.note("format", version=FORMAT, clock=clock())

    def note(self, what: str, **fields: object) -> None:
        event = {"what": what, "t": round(now(), 6), "node": self.node, **fields}
        os.write(self._file, json.dumps(event, separators=(",", ":")).encode() + b"\n")

    def call(self, what: str, **fields: object) -> str:
        """Notes a call before it is made. Its answer quotes the returned label."""
        self._calls += 1
        label = f"{self._prefix}-{self._calls}"
        self.note(what, call=label, **fields)
        return label

    def fail(self, call: str, error: rille.Error) -> None:
        self.note("answer", call=call, error=type(error).__name__, text=str(error)[:200])


def read(path: Path) -> Iterator[Event]:
    """The events of one file, each with the file as its `source`, and the `clock` that timed it."""
    timed_by = None
    lines = path.read_text().split("\n")
    for line, following in zip(lines, [*lines[1:], None], strict=True):
        try:
            event = json.loads(line)
        except ValueError:
            # Only a writer's last line may be unfinished.
            if line and following is not None and not following.startswith('{"what":"format"'):
                raise ValueError(f"{path} has a line that is not an event: {line[:80]!r}") from None
            continue
        if event["what"] == "format" and event["version"] != FORMAT:
            raise ValueError(f"{path} has format {event['version']}, and this audit reads {FORMAT}")
        timed_by = event.get("clock", timed_by)
        yield {**event, "source": str(path), "clock": timed_by}
