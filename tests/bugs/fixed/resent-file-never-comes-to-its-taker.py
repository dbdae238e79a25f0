"""A name stands for the newest file under it, and `delivered` means that every recipient has had it (files.md).

The lander takes the rover's plan A from a mule, and then the mule's plan B. The rover, which has heard of neither, then sends A again.
After all have met, the name gives nothing at the lander. --control: the last plan differs by a byte.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("rover", "mule", "lander")
rover, mule, lander = team.start()


def send(node, content):
    assert node.call("send", "file", made("plan", content)).returncode == 0


def take(seconds):
    into = folder()
    try:
        lander.spawn("receive", "file", "plan", cwd=into, stdout=subprocess.DEVNULL).wait(seconds)
    except subprocess.TimeoutExpired:
        return None
    return (into / "plan").read_bytes()


time.sleep(4)
team.groups([rover, mule])
send(rover, b"plan A")
need(lambda: any(it["state"] == "whole" for it in mule.transfers()), 20, "the mule has A")
time.sleep(3)
team.groups([mule, lander])
assert (got := take(40)) == b"plan A", (got, lander.transfers())
send(mule, b"plan B")
assert (got := take(40)) == b"plan B", (got, lander.transfers())
time.sleep(1)
send(rover, last := b"plan A" + b"!" * CONTROL)
team.groups(team.nodes)
got = take(25)
verdict(
    got == last,
    f"the lander got {got}; the rover lists {[(it['origin'], it['state']) for it in rover.transfers()]}",
)
