"""`send` returns once the node has its own sound copy, and `check` says of a damaged file that it "must be sent again".

A bit flips in the origin's copy of a file whose recipient is away. `rille check` finds it, and the operator sends the file again.
That exits with 0, but the node throws the new copy away and keeps the damaged one. The file never arrives.
--control: the file is cancelled before it is sent again.
"""

import os
import subprocess

from files_lab import CONTROL, RILLE, Team, folder, made, verdict

team = Team("rover", "lander")
rover, lander = team.start()
team.groups()
scan = made("scan", os.urandom(600_000))
first = rover.json("send", "file", scan)
rover.stop()
with open(rover.dir / "files" / first["id"], "r+b") as copy:
    copy.seek(-1, os.SEEK_END)
    copy.write(bytes([scan.read_bytes()[-1] ^ 1]))
assert b"must be sent again" in subprocess.run([RILLE, "check", rover.dir], capture_output=True).stdout
rover.start()
if CONTROL:
    assert rover.call("transfers", "--cancel", "file", "scan").returncode == 0
assert rover.call("send", "file", scan).returncode == 0
team.groups(team.nodes)
done = lander.call("receive", "file", "scan", "--into", folder(), "--timeout", "60s")
verdict(done.returncode == 0, f"receive exits with {done.returncode}: {done.stderr.decode().strip()}")
