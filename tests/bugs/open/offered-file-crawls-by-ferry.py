"""A voter that drives between an origin and an asker brings an offered file in as few trips as one that is not offered.

The file has 1.5 MB, and the ferry stays with each for 15 s, in which 2 Mbps carry twice that. The origin writes only one window of 0.5 MB
beyond what the asker has acknowledged, where 0.7.0 went on as the ferry did. --control: the file is not offered.
"""

import os
import time

from files_lab import CONTROL, Team, folder, made, need, until, verdict

team = Team("rover", "lander", "ferry", rate_bps=2_000_000)
rover, lander, ferry = team.start()
scan = os.urandom(1_500_000)
if CONTROL:
    team.groups([rover, ferry])
rover.call("send", "file", made("scan", scan), *["--offer"] * (not CONTROL))
need(ferry.transfers, 20, "the ferry has not heard of the file")
team.groups([lander, ferry])
need(lander.transfers, 20, "the lander has not heard of the file")
lander.call("receive", "file", "scan", "--into", folder(), "--timeout", "1s")
time.sleep(5)
team.groups([rover, ferry])
time.sleep(15)
team.groups([lander, ferry])
until(lambda: lander.transfers()[0]["bytes"] == len(scan), 15, 0.5)
got = lander.transfers()[0]["bytes"]
verdict(got == len(scan), f"one trip has brought {got} of {len(scan)} bytes")
