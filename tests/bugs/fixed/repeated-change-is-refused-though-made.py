"""A refused call has changed nothing (api.md).

A node is asked to make itself a relay, does so, and is killed before its client has the answer. The client's repeat must not end as refused.
--retire: it is asked to retire a teammate, and is a relay by the time of the repeat. --python: the same through that client.
"""
# Variants: --retire, --python, --retire --python

import select
import socket
import subprocess
import sys
import threading

import lab
from relays_lab import Team, until, verdict

team = Team("voter", "voter", "voter", "member", "member")
a, _, _, rover, other = team.start()
assert rover.client.claim("warm-up", timeout=60)
door = team.home / "door.sock"
listener = socket.create_server(str(door), family=socket.AF_UNIX)
RETIRE = "--retire" in sys.argv
subject = other.name if RETIRE else rover.name
is_back = threading.Event()


def forward(client: socket.socket) -> None:
    """Until the restart, passes no answer on once the request has named its node."""
    with client, socket.socket(socket.AF_UNIX) as node:
        if node.connect_ex(str(rover.dir / "rille.sock")):
            return
        has_asked = False
        while data := (source := select.select([client, node], [], [])[0][0]).recv(1 << 16):
            if source is client:
                has_asked |= b"\n\x02" + subject.encode() in data
                node.sendall(data)
            elif is_back.is_set() or not has_asked:
                client.sendall(data)


def accept() -> None:
    while True:
        threading.Thread(target=forward, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
if "--python" in sys.argv:
    call = f"retire({subject!r}, force=True)" if RETIRE else f"change_team(roles={{{subject!r}: 'relay'}})"
    words = [sys.executable, "-c", f"import rille, sys; rille.Client(sys.argv[1], patience=300).{call}"]
else:
    call = f"retire {subject} --yes --force" if RETIRE else f"team change --set {subject} --role relay"
    words = [lab.RILLE, *call.split(), "--patience", "300s", "-n"]
change = subprocess.Popen([*words, door], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
lab.started.append(change)
assert until(lambda: a.client.status().roster.number > 0, 60)
assert a.set_role(rover, "relay") == 0
assert until(lambda: rover.role() == "relay", 60)
rover.kill()
is_back.set()
rover.start()
said = change.communicate(timeout=60)[0].splitlines()[-1:]
verdict(change.returncode == 0 or "may or may not" in said[0], f"the change was made, and ends in: {said}")
