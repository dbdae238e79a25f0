"""`sub --cursor` repeats records only if it is killed outright, or its node is away at the end or is slow after a further signal.

The command's reader is slow, so a line waits in the pipe. It gets one SIGTERM, and the reader goes on 4 s later. The node is slow to save the cursor
(it is paused until after that). Expected: the next run starts after the last line that was printed. With --control neither pauses.
"""

import contextlib
import json
import select
import signal
import subprocess
import time

import values_lab as lab

node, _ = lab.Team("ab").start()
node.client().write_batch([("finding", str(number), b"x" * 1000) for number in range(200)])
words = [lab.RILLE, "sub", "finding", "--cursor", "log", "--json", "-n", node.dir]
first = subprocess.Popen(words, stdout=subprocess.PIPE, bufsize=0)
lab.started.append(first)
output = first.stdout.read(1)
time.sleep(0.2)
lab.CONTROL or node.process.send_signal(signal.SIGSTOP)
output += first.stdout.readline()
select.select([first.stdout], [], [], 5)
first.terminate()
with contextlib.suppress(subprocess.TimeoutExpired):
    first.wait(0 if lab.CONTROL else 4)
output += first.stdout.read(1 << 20)
select.select([first.stdout], [], [], 5)
time.sleep(0.5)
node.process.send_signal(signal.SIGCONT)
output += first.stdout.readall()
last = int(json.loads(output.split(b"\n")[-2])["key"])
following = int(json.loads(subprocess.check_output([*words, "--count", "1"]))["key"])
lab.verdict(
    following == last + 1,
    f"a run ended with record {last} and status {first.wait()}, and the next began with {following}",
)
