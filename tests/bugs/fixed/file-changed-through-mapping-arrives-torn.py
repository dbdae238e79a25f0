#!/usr/bin/env python3
"""A file that changes while the node reads it is refused (guide/files.md).

A program keeps a file mapped, as numpy.memmap or a database does, and raises a counter in its first and then its last bytes.
So the last is never above the first. The file is sent meanwhile. The recipient must not get one that never existed.
--control: the program writes with pwrite, and the file is refused.
"""

import mmap
import os
import struct
import sys
import threading
import time

from lab import FOLDER, team, verdict

SIZE = 4 << 20
a, b = (node.start() for node in team(2, 20_000_000))
path, into = FOLDER / "grid.bin", FOLDER / "into"
into.mkdir()
path.write_bytes(bytes(SIZE))
handle = os.open(path, os.O_RDWR)
mapped = mmap.mmap(handle, SIZE)


def change() -> None:
    for count in range(1, 1 << 60):
        for offset in (0, SIZE - 8):
            if "--control" in sys.argv:
                os.pwrite(handle, struct.pack("<Q", count), offset)
            else:
                mapped[offset : offset + 8] = struct.pack("<Q", count)
        time.sleep(0.0005)


threading.Thread(target=change, daemon=True).start()
time.sleep(0.2)
sent = a.call("send", "file", path)
if b"changed" in sent.stderr:
    verdict(True, "the file is refused, because it has changed")
if sent.returncode or b.call("receive", "file", path.name, "--into", into, "--timeout", "60s").returncode:
    print(f"set-up failed: {sent.stderr.decode()}")
    sys.exit(2)
got = (into / path.name).read_bytes()
(first,), (last,) = struct.unpack("<Q", got[:8]), struct.unpack("<Q", got[-8:])
verdict(
    last <= first, f"send and receive succeed; the file starts with state {first} and ends with state {last}"
)
