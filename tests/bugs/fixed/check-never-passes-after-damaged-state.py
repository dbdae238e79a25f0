"""`rille check` says that a file with a damaged state must be sent again. That is done, and it is delivered.

The directory should then be intact, and the copy's room free. --control: the file's bytes are damaged instead.
"""

import os
import subprocess
import time

from files_lab import CONTROL, RILLE, Team, made, verdict

rover, lander = Team("rover", "lander", rate_bps=20_000_000).start()
lander.stop()
sent = rover.json("send", "file", path := made("scan", os.urandom(1_000_000)))
time.sleep(2)
rover.stop()
victim = rover.dir / "files" / (sent["id"] + ("" if CONTROL else ".state"))
victim.write_bytes(bytes([(old := victim.read_bytes())[0] ^ 1]) + old[1:])


def check():
    return subprocess.run([RILLE, "check", rover.dir], capture_output=True).returncode


assert check() == 3
rover.start(), lander.start()
time.sleep(2)
assert rover.call("transfers", "--cancel", "file", "scan", "--id", sent["id"]).returncode == 0
assert rover.call("send", "file", path, "--wait", "--timeout", "60s").returncode == 0
time.sleep(2)
rover.stop()
left = sum(file.stat().st_size for file in (rover.dir / "files").iterdir())
verdict(check() == 0 and left == 0, f"check exits with {check()}, and files/ has {left} bytes")
