"""A robot sends a file, loses its disk, and sends a new one of that name before it is back in range. Its own clock is right,
but a teammate whose clock is two hours fast has once sent some other file.

Expected: the name stands for the new file. With --control all clocks are right. With --cancel there is no disk fault: the
sender's own clock is fast at first, and it cancels the old file, which one recipient has whole. Needs the Python client and libfaketime.
"""
# Variants: --cancel

import shutil
import sys
from glob import glob

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, line, team

CANCEL = "--cancel" in sys.argv
FAST = [
    "env",
    f"LD_PRELOAD={glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]}",
    "FAKETIME=+2h",
    "DONT_FAKE_MONOTONIC=1",
] * (not CONTROL)
nodes = team("voter", "voter", "voter", tables=type_table("file", "all", "key", "files = true"))
line(0, 1, 2)
nodes[0].start(*FAST * CANCEL), nodes[1].start()
sender, recipient, other = (rille.Client(node.dir) for node in nodes)
path, inbox = lab.FOLDER / "plan", lab.FOLDER / "in"
inbox.mkdir()


def send(client: rille.Client, name: str, body: bytes) -> int:
    path.write_bytes(body)
    return client.send_file("file", path, name=name).id


def await_whole(client: rille.Client, id: int) -> None:
    assert until(
        lambda: any(file.id == id and file.state == file.STATE_WHOLE for file in client.transfers()), 40
    )


if not CANCEL:
    nodes[2].start(*FAST)
    await_whole(sender, send(other, "photo", b"any"))
await_whole(recipient, old := send(sender, "plan", b"old"))
if CANCEL:
    sender.remove_file("file", "plan", id=old)
    until(lambda: False, 2)
nodes[0].kill()
if not CANCEL:
    nodes[0].wipe()
    shutil.rmtree(nodes[0].dir / "files")
    line(1, 2)
nodes[0].start()
new = send(sender, "plan", b"new")
line(0, 1, 2)
await_whole(recipient, new)
recipient.receive_file("file", "plan", into=inbox, timeout=10)
got = (inbox / "plan").read_bytes()
lab.verdict(got == b"new", f"with both files whole, the name gives {got!r}")
