"""A `no-room` file is asked for again once the disk works, and then arrives.

For a few seconds the fsyncs of an arriving file are slow and fail, just as its last chunk has come. The disk then works again.
The file stays `receiving` with 0 bytes until the recipient restarts, and status names no problem.
--control: the fsyncs are slow, and succeed.
"""

import subprocess
import time

import lab
from files_lab import CONTROL, Team, made, until, verdict

team = Team("rover", "lander")
rover, lander = team.start()
team.groups()
sent = rover.json("send", "file", made("scan", b"ice" * 1000))
fault = "inject=fdatasync:delay_enter=2s" + ":error=EIO" * (not CONTROL)
words = ["strace", "-f", "-p", lander.process.pid, "-P", lander.dir / "files" / sent["id"], "-e", fault]
lab.started.append(disk := subprocess.Popen(list(map(str, words)), stderr=subprocess.DEVNULL))
time.sleep(1)
team.groups([rover, lander])
lab.need(lambda: (lander.dir / "files" / sent["id"]).exists(), 20, "nothing arrives")
time.sleep(7)
disk.terminate()
lab.need(lambda: CONTROL or "cannot take" in lander.log(), 5, "no fsync has failed")
is_whole = until(lambda: lander.transfers()[0]["state"] == "whole", 60, 1)
file = lander.transfers()[0]
verdict(is_whole, f"the file is {file['state']}, with {file['bytes']} bytes; problems: {lander.problems()}")
