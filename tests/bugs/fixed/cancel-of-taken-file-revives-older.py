"""A name never stands for an older file once a program has had a newer.

The scout sends a map while it is away. The lander sends a newer one, which the rover takes, and then cancels it, to free its copy.
The scout comes back. --control: nothing is cancelled.
"""

import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("lander", "rover", "scout")
lander, rover, scout = team.start()


def take():
    done = rover.call("receive", "file", "map", "--into", into := folder(), "--timeout", "8s")
    return (into / "map").read_bytes() if done.returncode == 0 else None


team.groups([lander, rover])
assert scout.call("send", "file", made("map", b"older")).returncode == 0
time.sleep(2)
assert lander.call("send", "file", made("map", b"newer")).returncode == 0
assert take() == b"newer"
if not CONTROL:
    assert lander.call("transfers", "--cancel", "file", "map").returncode == 0
time.sleep(3)
team.groups(team.nodes)
need(lambda: any(file["state"] == "whole" for file in rover.transfers()), 30, "the scout's map did not come")
verdict((second := take()) != b"older", f"the name gave b'newer', and then {second}")
