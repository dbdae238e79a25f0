"""A name never stands for an older file once a program has had a newer.

The scout sends a map while it is away. The lander sends a newer one, which the rover takes. It cancels that, and 1,010 pictures.
The scout comes back. --control: 900 pictures.
"""

import time

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("lander", "rover", "scout", rate_bps=20_000_000)
lander, rover, scout = team.start()


def take():
    done = rover.call("receive", "file", "map", "--into", into := folder(), "--timeout", "20s")
    return (into / "map").read_bytes() if done.returncode == 0 else None


team.groups([lander, rover])
assert scout.call("send", "file", made("map", b"older")).returncode == 0
time.sleep(2)
client, picture = rille.Client(lander.dir), made("picture", b"x")
client.send_file("file", made("map", b"newer"))
need(lambda: take() == b"newer", 60, "the lander's map did not come")
client.remove_file("file", "map")
for number in range(900 if CONTROL else 1010):
    client.send_file("file", picture, name=f"picture-{number}")
    client.remove_file("file", f"picture-{number}")
time.sleep(10)
team.groups(team.nodes)
verdict((second := take()) != b"older", f"the name gave b'newer', and then {second}")
