"""The guide says to give long work a timeout beyond the type's expiry, and that the reply waits for filters.

The program works for 4 s, the expiry is 3 s, and the caller waits for 15 s. The program's output passes a filter that ends 0.2 s after
it. The caller gets no reply. --control: the work takes 1 s.
"""

import subprocess
import time

from files_lab import CONTROL, Team, verdict, with_expiry

lander, rover = Team("lander", "rover", change=lambda text: with_expiry(text, "command", "3s")).start()
script = f'exec > >(lines=$(cat); sleep 0.2; echo "$lines"); sleep {1 if CONTROL else 4}; echo drilled'
rover.spawn("serve", "command", after=("--", "bash", "-c", script), stdout=subprocess.DEVNULL)
time.sleep(1)
answer = lander.json("call", "command", "rover", "drill", "--timeout", "15s")
verdict(answer.get("text") == "drilled\n", f"the call ends with {answer}")
