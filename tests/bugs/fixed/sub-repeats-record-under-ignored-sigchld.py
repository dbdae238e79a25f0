"""`sub -- PROGRAM` takes a record once the program has exited with 0, and `serve` replies with its output (reference/commands.md).

A supervisor that ignores SIGCHLD starts them. Each record must be processed once, and a command must get its reply.
--control: the supervisor leaves SIGCHLD alone.
"""

import signal
import subprocess

import lab
from clients_lab import CONTROL, team

lander, rover = team(2)
for key in "abc":
    lander.call("put", "finding", key, "basalt")
inherit = lambda: signal.signal(signal.SIGCHLD, signal.SIG_DFL if CONTROL else signal.SIG_IGN)
words = [lab.RILLE, "sub", "finding", "--cursor", "survey", "--no-follow", "-n", lander.dir]
words += ["--", "sh", "-c", "printf $RILLE_KEY"]
done = b"".join(subprocess.run(words, preexec_fn=inherit, capture_output=True).stdout for _ in range(3))
words = [lab.RILLE, "serve", "command", "-n", rover.dir, "--", "cat"]
lab.started.append(subprocess.Popen(words, preexec_fn=inherit, stdout=subprocess.DEVNULL))
reply = lander.call("call", "command", "n1", "drill", "--timeout", "20s").stdout
lab.verdict((done, reply) == (b"abc", b"drill\n"), f"three runs have processed {done}; the reply is {reply}")
