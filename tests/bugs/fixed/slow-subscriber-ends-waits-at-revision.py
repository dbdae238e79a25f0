"""Model-written. "Commands that need teammates wait as long as that takes" (reference/commands.md). At a revision "a node reopens its log, and
its programs reconnect" (operating/revisions.md).

`rille put --received-by` waits for a sleeping rover. Another program on that node is behind with its subscription. The team takes up a revision.
The node closes its log and its socket, and then waits half a second for that program to read. So the command ends with "no node answers",
though the node never stopped. Warnings to that node take those 500 ms too. --control: the subscriber keeps up.
"""

import os
import subprocess
import threading
import time

import rille

import lab
from clients_lab import CONTROL, team

lander, other, rover = team(3)
rover.stop()
client = rille.Client(lander.dir)
client.write_batch([("diagnostics", str(number), os.urandom(50_000)) for number in range(40)])
behind = client.subscribe("diagnostics")
CONTROL and threading.Thread(target=lambda: [None for _ in behind], daemon=True).start()
words = [
    lab.RILLE,
    "put",
    "finding",
    "site-7",
    "basalt",
    "--received-by",
    "n2",
    "--patience",
    "300ms",
    "-n",
    lander.dir,
]
lab.started.append(
    put := subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
)
time.sleep(2)
(lab.FOLDER / "edit.toml").write_text(
    other.call("team", "show").stdout.decode()
    + '\n[[type]]\nname = "sample"\npolicy = "all"\nurgency = "key"\n'
)
other.call("team", "apply", lab.FOLDER / "edit.toml", "--timeout", "90s").returncode and lab.give_up(
    "no revision"
)
time.sleep(3), rover.start()
output = put.communicate(timeout=120)[0]
lab.verdict(put.returncode == 0, f"the command has ended with {put.returncode}: {output.splitlines()}")
