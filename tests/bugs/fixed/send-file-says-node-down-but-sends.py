#!/usr/bin/env python3
"""A call whose node goes away in the middle of it may have taken effect, and must say so: `OutcomeUnknown`, or status 4 (api.md, commands.md).

The rover's node is killed when it has saved a file, before its answer arrives. It stays off for longer than the patience. The call ends in `NodeDown`,
as one does that never reached a node. The lander gets the file all the same once the rover is back. A proxy on the socket picks the moment.
--cli: the same with `rille send`. --cancel: `remove_file` with an id, which has cancelled the file. --cursor: `delete_cursor`.
--control: the node is killed before the call.
"""
# Variants: --cli, --cancel, --cursor

import socket
import subprocess
import sys
import threading

import rille

import lab
from clients_lab import CONTROL, team

lander, rover = team(2)
plan, path = lab.FOLDER / "plan-7", lab.FOLDER / "proxy.sock"
plan.write_text("drive north")
direct, client = rille.Client(rover.dir), rille.Client(path, patience=2)
if "--cancel" in sys.argv:
    lander.stop()
    file = direct.send_file("file", plan)
    call, has_acted = (
        lambda: client.remove_file("file", plan.name, id=file.id),
        lambda: not direct.transfers(),
    )
elif "--cursor" in sys.argv:
    direct.acknowledge("mine", direct.subscribe("finding").token())
    call, has_acted = lambda: client.delete_cursor("mine"), lambda: not direct.status().cursors
else:
    call, has_acted = (
        lambda: client.send_file("file", plan),
        lambda: bool(rille.Client(lander.dir).transfers()),
    )


def proxy(near: socket.socket) -> None:
    """Passes all but the answer. That is the first thing that the node sends."""
    far = socket.socket(socket.AF_UNIX)
    far.connect(str(rover.dir / "rille.sock"))
    threading.Thread(
        target=lambda: [far.sendall(it) for it in iter(lambda: near.recv(1 << 16), b"")], daemon=True
    ).start()
    far.recv(1)
    rover.kill(), server.close(), near.shutdown(socket.SHUT_RDWR)


if CONTROL:
    rover.kill()
else:
    server = socket.create_server(str(path), family=socket.AF_UNIX)
    threading.Thread(target=lambda: proxy(server.accept()[0]), daemon=True).start()
if "--cli" in sys.argv:
    done = subprocess.run([lab.RILLE, "send", "file", plan, "-n", path], capture_output=True, text=True)
    answer, admits = f"status {done.returncode}: {done.stderr!r}", done.returncode in (0, 4)
else:
    try:
        answer, admits = call(), True
    except rille.Error as error:
        answer, admits = repr(error), isinstance(error, rille.OutcomeUnknown)
rover.start()
acted = lab.until(has_acted, 8)
lab.verdict(admits or not acted, f"the call ended in {answer}, and has {'' if acted else 'not '}taken effect")
