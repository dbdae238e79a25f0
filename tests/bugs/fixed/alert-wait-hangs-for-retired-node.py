#!/usr/bin/env python3
"""A wait for a living time-sensitive record that names a retired node gets no answer. The manual says "unknown".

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
team.kill("n2")
receipt = n0.write("alert", "", b"rockfall")
if (done := team.call("n0", "retire", "n2", "--yes", "--force", "--timeout", "30s")).returncode:
    lab.give_up(done.stdout + done.stderr)
try:
    answer = n0.confirm(receipt, "n2", timeout=20).name
except TimeoutError:
    answer = "nothing in 20 s"
lab.verdict(answer == "UNKNOWN", f"the wait answers {answer}")
