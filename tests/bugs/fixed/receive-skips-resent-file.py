"""`rille receive` saves each file as it arrives, and a name stands for the last file sent under it (guide/files.md).

The lander runs `rille receive file`, and its program takes each plan out of the folder. A mule brings the rover's plan A, and then sends plan B.
The rover, which has heard of neither, sends A again. It becomes whole on the lander's node, and `receive` neither saves nor names it.
--control: the last plan differs by a byte.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, made, need, until, verdict

team = Team("rover", "mule", "lander")
rover, mule, lander = team.start()
into, said = folder(), folder() / "said"
lander.spawn("receive", "file", "--into", into, stdout=subprocess.DEVNULL, stderr=open(said, "w"))


def send(node, content):
    assert node.call("send", "file", made("plan", content)).returncode == 0


def take():
    if until((into / "plan").exists, 40):
        time.sleep(1)
        return (into / "plan").rename(folder() / "plan").read_bytes()


time.sleep(4)
team.groups([rover, mule])
send(rover, b"plan A")
need(lambda: any(it["state"] == "whole" for it in mule.transfers()), 20, "the mule has A")
time.sleep(3)
team.groups([mule, lander])
assert take() == b"plan A"
send(mule, b"plan B")
assert take() == b"plan B"
send(rover, last := b"plan A" + b"!" * CONTROL)
team.groups(team.nodes)
got = take()
states = lambda node: [(it["origin"], it["state"]) for it in node.transfers()]
verdict(
    got == last, f"saved {got}, said {said.read_text()!r}; lander {states(lander)}, rover {states(rover)}"
)
