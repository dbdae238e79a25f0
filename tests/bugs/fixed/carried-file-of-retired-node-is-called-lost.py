"""`lost` means that a file cannot arrive (guide/files.md).

A mule has all of a rover's file, and the lander a part. The rover dies and is retired while the mule is away. Then the mule comes.
--control: the rover is not retired.
"""

import os

from files_lab import CONTROL, Team, made, need, until, verdict

team = Team("lander", "base", "rover=member", "mule=member")
lander, base, rover, mule = team.start()


def states(node) -> list[str]:
    return [file["state"] for file in node.transfers()]


assert rover.call("send", "file", made("scan", os.urandom(1_500_000))).returncode == 0
need(lander.transfers, 30, "the lander heard of no file")
team.groups([lander, base], [rover, mule])
need(lambda: states(mule) == ["whole"], 120, "the mule did not get the file")
rover.kill()
if not CONTROL:
    assert lander.call("retire", "rover", "--yes", "--force", "--timeout", "60s").returncode == 0
was_lost = until(lambda: states(lander) == ["lost"], 5)
team.groups(team.nodes)
has_arrived = until(lambda: states(lander) == ["whole"], 120)
verdict(was_lost != has_arrived, f"it was called lost: {was_lost}; it has arrived: {has_arrived}")
