"""An expired record is never delivered (P5), and a command's reply is such a record.

A program calls by a type that expires after 2 s, and is frozen for 3 s from the reply on. Its call must end as unknown, and the next must work.
--cli: the program is `rille call`, which shares its code with the Rust and C clients. --control: it is not frozen.
"""
# Variants: --cli

import signal
import subprocess
import sys
import time

import rille

import lab
from clients_lab import CONTROL, team

CODE = """
import rille, sys
try:
    print(rille.Client(sys.argv[1]).call("warning", "n1", b"clear?", timeout=30).decode())
except rille.OutcomeUnknown as error:
    print("unknown:", error)
"""
lander, rover = team(2)
requests, said = rille.Client(rover.dir).serve("warning"), []
words = [lab.RILLE, "call", "warning", "n1", "clear?", "--timeout", "30s", "-n", lander.dir]
words = words if "--cli" in sys.argv else [sys.executable, "-c", CODE, lander.dir]
for is_frozen in not CONTROL, False:
    lab.started.append(caller := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    request = requests.next(30)
    is_frozen and caller.send_signal(signal.SIGSTOP)
    request.reply(b"clear")
    is_frozen and (time.sleep(3), caller.send_signal(signal.SIGCONT))
    said.append(caller.communicate()[0].strip())
lab.verdict(
    said[0].startswith("clear" if CONTROL else "unknown") and said[1] == "clear", f"the calls gave {said}"
)
