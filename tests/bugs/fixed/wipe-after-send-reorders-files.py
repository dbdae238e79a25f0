"""A name stands for the last file that was sent under it.

The lander offers a plan, and at once sends another of that name, which is delivered. It is stopped within a second, and its log is removed.
The first plan then takes the name. It is a race with a tick of one second, so there are four turns.
--control: the log stays.
"""

import time

from files_lab import CONTROL, Team, folder, made, verdict

team = Team("lander", "rover")
lander, rover = team.start()
got = []
for turn in range(4):
    name = f"plan-{turn}"
    assert lander.call("send", "file", made(name, b"old"), "--offer").returncode == 0
    assert lander.call("send", "file", made(name, b"new"), "--wait").returncode == 0
    lander.stop()
    if not CONTROL:
        lander.wipe()
    lander.start()
    time.sleep(8.3)
    rover.call("receive", "file", name, "--into", into := folder(), "--timeout", "10s")
    got += [path.read_bytes() for path in into.iterdir()]
verdict(got == [b"new"] * 4, f"the name gives {got}")
