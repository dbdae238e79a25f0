"""A name stands for the last file that any teammate has sent under it.

A mule whose clock is a day ahead sends one unrelated file. Two landers, whose clocks are right, are then parted. The first sends two
maps and a plan. Five seconds later the second sends a plan. The rover is given the earlier plan, and the later one is `superseded`.
--control: the mule's clock is right.
"""

import time

import lab
from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("a", "b", "rover", "mule")
a, b, rover, mule = team.start()
mule.stop()
lab.Node.start(
    mule, "env", *(f"{name}={value}" for name, value in lab.skewed(0 if CONTROL else 86400).items())
)
assert mule.call("send", "file", made("unrelated", b"x"), "--wait").returncode == 0
team.groups([a, rover, mule])
for name in ("map-1", "map-2", "plan"):
    assert a.call("send", "file", made(name, b"earlier")).returncode == 0
time.sleep(5)
assert b.call("send", "file", made("plan", b"later")).returncode == 0
team.groups(team.nodes)
need(lambda: [file["state"] for file in rover.transfers()] == ["whole"] * 5, 30, "the files did not arrive")
rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s")
verdict((got := (into / "plan").read_bytes()) == b"later", f"the rover gets {got}")
