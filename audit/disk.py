"""What can happen to a stopped node's log. Each step is synced, so that a power cut does not tear it."""

import os
import random
import shutil
from pathlib import Path

_RESTORES = ("copied-restore", "in-place-restore", "moved-restore", "announced-restore", "silent-restore")
FAULTS = ("wipe", "remade", "set-aside", "damage", *_RESTORES)
_BLANK = b"\0\xc6"  # What a segment holds beyond its commits.
_BLOCK_BYTES = 4096


def _copy_durably(source: Path, target: Path) -> None:
    """A target that exists stays the same file."""
    with open(shutil.copyfile(source, target), "rb") as file:
        os.fsync(file.fileno())


class Disk:
    def __init__(self, directory: Path) -> None:
        self.log = directory / "log"
        self._backup = directory / "backup"

    def segments(self) -> list[Path]:
        return list(self.log.glob("*.log"))

    def back_up(self, copy: Path | None = None) -> None:
        """Keeps its log for a restore, or that of a copy of its directory."""
        shutil.rmtree(self._backup, ignore_errors=True)
        self._backup.mkdir()
        for file in (copy / "log" if copy else self.log).iterdir():
            _copy_durably(file, self._backup / file.name)

    def wipe(self) -> None:
        shutil.rmtree(self.log)

    def remake(self) -> None:
        """Leaves the directory as `rille init` makes it for a blank disk."""
        self.wipe()
        for name in ("newcomers.toml", "revision.toml"):
            (self.log.parent / name).unlink(missing_ok=True)

    def set_aside(self) -> None:
        """The log itself becomes the backup, and the node is left without one."""
        shutil.rmtree(self._backup, ignore_errors=True)
        self.log.rename(self._backup)
        os.sync()

    def move_back(self) -> None:
        self.wipe()
        self._backup.rename(self.log)
        os.sync()

    def restore_copies(self) -> None:
        self.wipe()
        self.log.mkdir()
        self.restore_in_place()

    def restore_in_place(self) -> None:
        for file in self.log.iterdir():
            if not (self._backup / file.name).exists():
                file.unlink()
        for file in self._backup.iterdir():
            _copy_durably(file, self.log / file.name)

    def damage(self) -> None:
        """Ruins a block of some segment, at a place that is not just room set aside."""
        segments = {segment: len(segment.read_bytes().rstrip(_BLANK)) for segment in self.segments()}
        [segment] = random.choices(list(segments), list(segments.values()))
        start = random.randrange(0, segments[segment], _BLOCK_BYTES)
        with segment.open("r+b") as file:
            file.seek(start)
            file.write(os.urandom(min(_BLOCK_BYTES, segments[segment] - start)))
            file.flush()
            os.fsync(file.fileno())
