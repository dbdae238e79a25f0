#!/usr/bin/env python3
"""A time-sensitive record is reported replicated though only a retired node has it, and its writer knows of the retirement.

--control: the record is a bulk one.
"""

import time

import store_lab as lab

urgency = {"urgency": "key"} if lab.CONTROL else {"urgency": "time-sensitive", "expiry": "1h"}
team = lab.Team(3, {"alert": {"policy": "all", **urgency}})
team.start(*team.names)
n0 = team.client("n0")
n0.claim("all have met", timeout=30)
time.sleep(3)
team.groups(["n0", "n1"])
if (done := team.call("n0", "retire", "n2", "--yes", "--force", "--timeout", "30s")).returncode:
    lab.give_up(done.stdout + done.stderr)
team.groups(["n0", "n2"])
time.sleep(5)
try:
    is_replicated = n0.wait_replicated(n0.write("alert", "", b"rockfall"), timeout=10)
except TimeoutError:
    is_replicated = False
lab.verdict(not is_replicated, f"beside only the retired n2, replicated is {is_replicated}")
