#!/usr/bin/env python3
"""`rille serve` replies with its program's output, and goes on to the next command.

The program starts a job in the background, prints a line and exits. `serve` waits for the end of the pipe, which the job
has inherited, so neither this command nor the next one is answered (src/commands/serve.rs, `start`).
--control: the job's output goes to /dev/null.
"""

import subprocess
import sys
import time

from lab import RILLE, started, team, verdict

a, b = [node.start() for node in team(2)]
job = "sleep 15 >/dev/null &" if "--control" in sys.argv else "sleep 15 &"
program = ["sh", "-c", f'read x; if [ "$x" = start ]; then {job} fi; echo done']
started.append(
    subprocess.Popen(
        [RILLE, "serve", "command", "-n", b.dir, "--", *program],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
)
time.sleep(3)
answered = {
    word: a.call("call", "command", "n1", word, "--timeout", "4s").stdout.strip() == b"done"
    for word in ("ping", "start", "stop")
}
if not answered["ping"]:
    sys.exit(2)
verdict(all(answered.values()), f"answered: {answered}")
