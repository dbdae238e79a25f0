"""A command's reply is its program's whole output, and does not wait for a background job.

By default, a filter reads `<(cat PIPE)`. --closed: it reads a named pipe to its end, closes it, and prints later.
That cannot be told from a job, so the reply must be whole or say that it may be cut. A filter's whole reply must not say so.
--job: the program has a named pipe open, which a job inherits and never reads. No reply comes in time. --control: the job closes it.
--configured: the job has read its settings from `<(…)`, to their end. No reply comes in time either.
"""
# Variants: --closed
# Open variants: --job, --configured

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
answer = json.loads(call.stdout)
is_whole, may_be_cut = answer.get("text") == "one\ntwo\n", answer.get("may_be_cut")
holds = {"--closed": is_whole or may_be_cut, "": is_whole and not may_be_cut}.get(
    "".join(sys.argv[1:]), is_whole
)
verdict(holds, f"the status is {call.returncode}, and the answer {answer}")
