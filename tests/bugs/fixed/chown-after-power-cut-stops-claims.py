#!/usr/bin/env python3
"""Two of three robots lose power, and their start scripts run `chown -R` on the directory, as a container's entry point does.

Expected: the team grants a claim without an operator. `--control` leaves out the `chown`. `--one` has only one robot do so.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import claims_lab as c
import lab

lander, *rovers = nodes = c.team(3, radio=c.Radio())
rovers = rovers[:1] if "--one" in sys.argv else rovers
c.start(nodes)
if lander.ask("claim", "first")["outcome"] != "granted":
    c.give_up("no first grant")
for rover in rovers:
    rover.kill()
time.sleep(1.5)
for rover in rovers:
    subprocess.run(["true"] if c.CONTROL else ["chown", "-R", "0:0", rover.dir], check=True)
with ThreadPoolExecutor() as pool:
    list(pool.map(c.Node.start, rovers))
outcome = lander.ask("claim", "second", timeout=20)["outcome"]
lab.verdict(
    outcome == "granted", f"the claim is {outcome}, and a rover lists {rovers[0].status()['problems']}"
)
