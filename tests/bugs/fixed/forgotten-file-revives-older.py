"""A name never stands for an older file once a program has had a newer.

The scout sends a map while it is away. The lander sends a newer one, which the rover takes. It cancels that, and 1,010 pictures.
The rover restarts, and the scout comes back. Its map must come by its id, and its next one by name. --control: 900 pictures.
"""

import time

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("lander", "rover", "scout", rate_bps=20_000_000)
lander, rover, scout = team.start()


def take(*words):
    done = rover.call("receive", "file", "map", "--into", into := folder(), "--timeout", "20s", *words)
    return (into / "map").read_bytes() if done.returncode == 0 else None


team.groups([lander, rover])
older = scout.json("send", "file", made("map", b"older"))["id"]
time.sleep(2)
client, picture = rille.Client(lander.dir), made("picture", b"x")
client.send_file("file", made("map", b"newer"))
need(lambda: take() == b"newer", 60, "the lander's map did not come")
client.remove_file("file", "map")
for number in range(900 if CONTROL else 1010):
    client.send_file("file", picture, name=f"picture-{number}")
    client.remove_file("file", f"picture-{number}")
time.sleep(10)
rover.kill()
rover.start()
team.groups(team.nodes)
got = [take(), take("--id", older)]
assert scout.call("send", "file", made("map", b"newest")).returncode == 0
got.append(take())
verdict(got == [None, b"older", b"newest"], f"after b'newer' came by name, by id and by name: {got}")
