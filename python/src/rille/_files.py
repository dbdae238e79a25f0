"""Passes files to the node and back through its socket. The caller's thread reads and writes the disk."""

import errno
import fcntl
import hashlib
import os
import secrets
import stat
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from . import rille_pb2 as proto
from ._connection import Connection, Deadline, repeated
from ._errors import Invalid

# The most of a file that one call carries.
_PIECE_BYTES = 192 << 10
# The offset that asks for a file without any of its data.
_PEEK_OFFSET = 2**64 - 1
# After so many seconds, an empty piece tells the node that an upload goes on, and other tasks get a turn.
_LONGEST_PAUSE = 0.01


async def send(connection: Connection, path: Path, file: proto.Transfer) -> proto.Transfer:
    # Before it is opened, which for a pipe would wait.
    if not stat.S_ISREG(path.stat().st_mode):
        raise Invalid(f"{path} is not a regular file")
    with path.open("rb", buffering=0) as source:
        before = os.fstat(source.fileno())
        file.size = before.st_size
        checksums: dict[int, bytes] = {}

        def read(offset: int) -> bytes:
            data = os.pread(source.fileno(), _PIECE_BYTES, offset)
            now, checksum = os.fstat(source.fileno()), hashlib.sha256(data).digest()
            if (
                len(data) != min(_PIECE_BYTES, before.st_size - offset)
                or (now.st_size, now.st_mtime_ns) != (before.st_size, before.st_mtime_ns)
                or checksums.setdefault(offset, checksum) != checksum
            ):
                raise OSError(f"{path} has changed while it was read, so nothing was sent")
            return data

        reread, last = 0, b""
        while True:
            is_last = file.size - file.bytes <= _PIECE_BYTES
            data = last if is_last and last else read(file.bytes)
            # A write through a mapping need not change the file's times, so all is read again.
            if is_last:
                end = time.monotonic() + _LONGEST_PAUSE
                while reread < file.size and time.monotonic() < end:
                    reread += len(read(reread))
                if reread < file.size:
                    last, data = data, b""
            piece = partial(proto.FilePiece, file=file, data=data)
            give = partial(connection.call_in_order, "SendFile", piece, proto.Transfer)
            file = await (repeated(give, None) if file.bytes + len(data) == file.size else give(once=False))
            if file.state != proto.Transfer.STATE_UPLOADING:
                return file


async def receive(
    connection: Connection, request: proto.FileRequest, folder: Path, deadline: Deadline
) -> proto.Transfer:
    async def fetch() -> proto.FilePiece:
        return await connection.call("ReceiveFile", request, proto.FilePiece, timeout=deadline.left())

    if request.name in ("", ".", "..") or "/" in request.name:
        raise Invalid(f"{request.name!r} is not a file's name: give one without folders")
    # Before the wait, which may take hours.
    handle = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        path = folder / request.name
        piece = await _taken_before(connection, request, path, deadline) or await fetch()
        file, data = piece.file, piece.data
        if not _has_content(path, file):
            draft, checksum = _new_draft(folder, file.id), hashlib.sha256()
            try:
                with draft.open("xb") as output:
                    fcntl.flock(output, fcntl.LOCK_EX)
                    while data:
                        checksum.update(data)
                        request.id, request.offset = file.id, request.offset + output.write(data)
                        data = (await fetch()).data if request.offset < file.size else b""
                    output.flush()
                    os.fsync(output.fileno())
                    if checksum.digest() != file.sha256:
                        raise OSError(f"the node's copy of {file.name!r} is damaged; have it sent again")
                    try:
                        _put_in_place(draft, handle, path)
                    except FileExistsError:
                        # Another program may have saved the same file meanwhile.
                        if not _has_content(path, file):
                            raise
            finally:
                draft.unlink(missing_ok=True)
        os.fsync(handle)
        return file
    finally:
        os.close(handle)


async def _taken_before(
    connection: Connection, request: proto.FileRequest, path: Path, deadline: Deadline
) -> proto.FilePiece | None:
    """The file, if it has left the node for `path`. It raises if something else is there."""
    if not os.path.lexists(path):
        return None
    peek = proto.FileRequest(kind=request.kind, name=request.name, id=request.id, offset=_PEEK_OFFSET)
    piece = await connection.call("ReceiveFile", peek, proto.FilePiece, timeout=deadline.left())
    return piece if _has_content(path, piece.file) and piece.file.state == piece.file.STATE_REMOVED else None


def _put_in_place(draft: Path, folder: int, path: Path) -> None:
    """Gives a draft its name, unless `path` exists."""
    try:
        os.link(draft, path)
    except OSError as error:
        # Without hard links, as on FAT, there is only a rename that replaces. Rille's clients take turns.
        if not isinstance(error, FileExistsError):
            fcntl.flock(folder, fcntl.LOCK_EX)
        if os.path.lexists(path):
            raise FileExistsError(errno.EEXIST, "another file has that name", str(path)) from None
        os.rename(draft, path)


def _has_content(path: Path, file: proto.Transfer) -> bool:
    """Whether `path` is this file already, which is then fsynced. Raises if something else is there."""
    if not os.path.lexists(path):
        return False
    found, checksum = path.lstat(), hashlib.sha256()
    if stat.S_ISREG(found.st_mode) and found.st_size == file.size:
        with path.open("rb") as there:
            os.fsync(there.fileno())
            while data := there.read(_PIECE_BYTES):
                checksum.update(data)
        if checksum.digest() == file.sha256:
            return True
    raise FileExistsError(errno.EEXIST, "another file has that name", str(path))


def _new_draft(folder: Path, transfer: int) -> Path:
    """A hidden name. It removes the drafts that a killed program has left of the same transfer."""
    prefix = f".rille-{transfer:016x}-"
    for left in folder.glob(f"{prefix}*"):
        # A program locks its draft before it writes.
        with suppress(OSError), left.open("rb") as draft:
            if draft.read(1):
                fcntl.flock(draft, fcntl.LOCK_EX | fcntl.LOCK_NB)
                left.unlink()
    return folder / f"{prefix}{secrets.token_hex(4)}"
