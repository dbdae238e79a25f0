"""A file resumes while its origin has a sound copy. deployment.md: deleting `log/` under a running node is a disk fault, and the node goes on.

The rover sends a file out of range, and its `log/` is then deleted while it runs. Its copy in `files/` is intact. Back in range, it lists the file as
`sending` for good, and the lander never hears of it.
--recipient: the recipient's log goes, after it has asked for an offered file out of range. The origin never hears of that.
--control: the node is stopped for the deletion.
"""
# Variants: --recipient

import sys
import time

from files_lab import CONTROL, Team, folder, made, need, until, verdict

team = Team("rover", "lander")
rover, lander = team.start()
if "--recipient" in sys.argv:
    faulty = lander
    assert rover.call("send", "file", made("scan", b"ice"), "--offer").returncode == 0
    need(lander.transfers, 10, "the offer did not arrive")
    team.groups()
    lander.spawn("receive", "file", "scan", "--keep", "--into", folder())
else:
    faulty = rover
    team.groups()
    assert rover.call("send", "file", made("scan", b"ice")).returncode == 0
time.sleep(2)
if CONTROL:
    faulty.stop()
faulty.wipe()
if CONTROL:
    faulty.start()
need(
    lambda: faulty.call("put", "finding", "k", "v").returncode == 0 and (faulty.dir / "log").exists(),
    20,
    "no new log",
)
team.groups(team.nodes)
until(lambda: [file["state"] for file in lander.transfers()] == ["whole"], 45)
states = [[file["state"] for file in node.transfers()] for node in team.nodes]
verdict(states[1] == ["whole"], f"the rover and the lander list {states}; status says {rover.problems()}")
