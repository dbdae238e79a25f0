"""A task is never granted twice, if a running copy has another path.

A rover's directory without a log, as a second `rille init` makes it, is on two robots. The first claims a task through a mule,
and is granted it. Before the mule is back, the second claims the task beside the voters, and is granted it too.
--moved: the rover has run with the team. Its directory is moved aside and a copy is put in its place.
--voter: the same for one of six voters, and for a task that it held before it was copied.
--control: the mule gets back to the voters before the second robot starts.
"""
# Variants: --moved, --voter

import json
import shutil
import signal
import subprocess
import sys
import time

from files_lab import CONTROL, RILLE, Robot, Team, folder, need, verdict

team = Team(
    "a", "b", "c", *(["d", "e", "rover"] if "--voter" in sys.argv else ["rover=member"]), "mule=relay"
)
*voters, rover, mule = team.nodes
for node in (*voters, mule):
    node.start()
need(lambda: all(node.json("status").get("voting") for node in voters), 30, "the voters do not vote")
first = Robot(folder() / "rover")
if {"--moved", "--voter"} & set(sys.argv):
    task = "site-7" if "--voter" in sys.argv else "earlier"
    need(lambda: rover.start().call("claim", task, "--timeout", "20s").returncode == 0, 0, "no first grant")
    time.sleep(2)
    rover.stop()
else:
    shutil.rmtree(rover.dir)
    subprocess.run([RILLE, "init", team.home], check=True, capture_output=True)
rover.dir.rename(first.dir)
subprocess.run(["cp", "-a", first.dir, rover.dir], check=True)

team.groups(voters, [rover, mule])
claim = first.start().spawn("claim", "site-7", "--json", stdout=subprocess.PIPE)
time.sleep(5)
for _ in range(5):
    team.groups([*voters, mule])
    time.sleep(6)
    team.groups(voters, [rover, mule])
    time.sleep(6)
    if claim.poll() is not None:
        break
need(lambda: claim.poll() is not None, 0, "the mule carried no answer")
one = json.loads(claim.stdout.read())
# The emulated radio has one address for each node, so the first robot leaves by sleeping.
first.process.send_signal(signal.SIGSTOP)
if CONTROL:
    team.groups([*voters, mule])
    time.sleep(6)
team.groups([*voters, rover])
two = rover.start().json("claim", "site-7", "--timeout", "10s")
verdict([one["outcome"], two["outcome"]] != ["granted"] * 2, f"the first robot: {one}; the second: {two}")
