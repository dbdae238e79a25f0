"""A reply does not wait for a background job (guide/commands.md).

A supervisor has opened a named pipe for reading and writing as the log of `rille serve`. The program leaves a job, which inherits that.
--control: the log is a file.
"""

import json
import os
import subprocess
import sys
import time

from lab import FOLDER, RILLE, started, team, verdict

a, b = [node.start() for node in team(2)]
if "--control" not in sys.argv:
    os.mkfifo(FOLDER / "log")
log = os.open(FOLDER / "log", os.O_RDWR | os.O_CREAT)
words = [RILLE, "serve", "command", "-n", b.dir, "--", "sh", "-c", "sleep 15 & echo started"]
started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=log))
time.sleep(3)
call = a.call("call", "command", "n1", "start", "--timeout", "8s", "--json")
reply = json.loads(call.stdout).get("text")
verdict(reply == "started\n", f"the status is {call.returncode}, and the reply {reply!r}")
