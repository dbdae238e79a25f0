"""With `--carry` all of a file is queued at once, so that a rover can carry it to a node that the sender never meets (guide/files.md).

A mule carries a plan to the lander, which takes it. The rover sends the same plan again before the mule is back. The mule's next trip brings none of it.
--control: the second plan differs by a byte.
"""

import time

from files_lab import CONTROL, Team, folder, made, verdict

team = Team("rover", "mule", "lander", to=["lander"])
rover, mule, lander = team.start()


def send(content):
    assert rover.call("send", "file", made("plan", content), "--carry").returncode == 0


def trip():
    """Whether the lander gets a plan by it."""
    team.groups([rover, mule])
    time.sleep(15)
    team.groups([mule, lander])
    return lander.call("receive", "file", "plan", "--into", folder(), "--timeout", "20s").returncode == 0


time.sleep(4)
team.groups()
send(b"plan")
assert trip()
time.sleep(3)
send(b"plan" + b"!" * CONTROL)
trips = next((count for count in range(1, 6) if trip()), "over 5")
verdict(trips == 1, f"the second plan takes {trips} trips")
