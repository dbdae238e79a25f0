"""A command's reply is its program's whole output, or there is none.

The program is a shell script that keeps a log through a named pipe, which leads to a slow filter and then to `tee`.
--by-name: one filter opens that pipe itself. --both-ways: a filter has it open for writing too, as descriptor 3. --control: there is no `tee`.
"""
# Variants: --by-name, --both-ways

import json
import subprocess
import sys
import time

from lab import FOLDER, RILLE, started, team, verdict

FILTERS = {
    "": "(sleep 0.5; cat) <$1 | tee /dev/null",
    "--by-name": "awk '{system(\"sleep 0.2\"); print}' $1",
    "--both-ways": "(exec 3<>$1; sleep 0.5; for _ in 1 2; do read line <&3; echo $line; done)",
    "--control": "(sleep 0.5; cat) <$1",
}["".join(sys.argv[1:])]
a, b = [node.start() for node in team(2)]
program = ["sh", "-c", f"mkfifo $1\n{FILTERS} &\nexec >$1\necho one; echo two", "sh", FOLDER / "pipe"]
words = [RILLE, "serve", "command", "-n", b.dir, "--", *program]
started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
time.sleep(3)
call = a.call("call", "command", "n1", "report", "--timeout", "8s", "--json")
reply = json.loads(call.stdout).get("text")
verdict(reply == "one\ntwo\n", f"the status is {call.returncode}, and the reply {reply!r}")
