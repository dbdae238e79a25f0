"""A command's reply is its program's whole output, and does not wait for a background job.

By default, a filter reads `<(cat PIPE)`. --closed: it reads a named pipe to its end, closes it, and prints later.
--job: the program has a named pipe open, which a job inherits and never reads. No reply comes in time. --control: the job closes it.
--configured: the job has read its settings from `<(…)`, to their end. No reply comes in time either.
"""
# Open variants: --closed, --job, --configured

import json
import subprocess
import sys
import time

from lab import FOLDER, RILLE, started, team, verdict

SCRIPT = {
    "--closed": '(lines=$(cat $1); sleep 1.5; echo "$lines") &\nexec >$1',
    "": "awk '{system(\"sleep 0.4\"); print}' <(cat $1) &\nexec >$1",
    "--job": "exec 9<>$1\nsleep 7 &",
    "--configured": "bash -c 'cat $0 >/dev/null; exec sleep 7' <(echo settings) &",
    "--control": "exec 9<>$1\nsleep 7 9<&- &",
}["".join(sys.argv[1:])]
a, b = [node.start() for node in team(2)]
program = ["bash", "-c", f"mkfifo $1\n{SCRIPT}\necho one; echo two", "bash", FOLDER / "pipe"]
words = [RILLE, "serve", "command", "-n", b.dir, "--", *program]
started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
time.sleep(3)
call = a.call("call", "command", "n1", "report", "--timeout", "5s", "--json")
reply = json.loads(call.stdout).get("text")
verdict(reply == "one\ntwo\n", f"the status is {call.returncode}, and the reply {reply!r}")
