"""A command's reply is its program's whole output, or there is none.

The program is a shell script that keeps a log in the usual way: `exec > >(tee -a FILE)`. It prints three lines and exits with 0.
--slow: its filter takes 2 s. --job: it also leaves a job, whose own filter goes on. --held: a job keeps the script's filter from ending, and from
passing anything on, so there can be no reply. --control: the script has no filter.
"""

# Variants: --slow, --job, --held

import json
import subprocess
import sys
import time

from lab import FOLDER, RILLE, started, team, verdict

LINES = "drill: stowed\nbattery: 71\nfault: none\n"
BEGINNING, CALLS = {
    "": (f"exec > >(tee -a {FOLDER}/commands.log)", 40),
    "--slow": ("exec > >(sleep 2; cat)", 3),
    "--job": ("sleep 15 | cat &\nexec > >(sleep 0.2; cat)", 3),
    "--held": ("exec > >(sed s/x/y/)\nsleep 15 &", 2),
    "--control": ("", 40),
}["".join(sys.argv[1:])]
a, b = [node.start() for node in team(2)]
program = ["bash", "-c", f"{BEGINNING}\nprintf '{LINES}'"]
words = [RILLE, "serve", "command", "-n", b.dir, "--", *program]
started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
time.sleep(3)
calls = [a.call("call", "command", "n1", "report", "--timeout", "8s", "--json") for _ in range(CALLS)]
answers = {(call.returncode, json.loads(call.stdout).get("text")) for call in calls}
verdict(answers == {(4, None) if "--held" in sys.argv else (0, LINES)}, f"statuses and replies: {answers}")
