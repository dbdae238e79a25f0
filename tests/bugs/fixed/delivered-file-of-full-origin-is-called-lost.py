"""A file is `delivered` once every recipient has had it, and stays so (files.md). Model-written.

The rover's budget is full of findings for an absent mule, so it drops its copy of a delivered scan before it can write the note that says so.
The lander takes the scan, and asks for it again. Expected: the rover says `delivered`, also once the mule has come.
--control: the lander does not ask again.
"""

import contextlib
import os

import rille

from files_lab import CONTROL, Team, folder, made, need, until, verdict

team = Team("rover", "lander", "mule", rate_bps=20_000_000, to=["lander"])
team.edit(lambda text: text.replace('name = "rover"', 'name = "rover"\ndisk_budget = "4 MiB"'))
rover, lander, mule = team.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")
team.groups()
sent = rover.json("send", "file", made("scan", os.urandom(5000)))
client = rille.Client(rover.dir)
next(it for it in client.subscribe("file<64K") if it.key.endswith(".0"))


def fill() -> None:
    for size in (20_000, 1000, 10):
        with contextlib.suppress(rille.DiskFull):
            while True:
                client.write("finding", "", os.urandom(size))


def is_emptied() -> bool:
    fill()
    return not (copy := rover.dir / "files" / sent["id"]).exists() or copy.stat().st_size == 0


fill()
team.groups([rover, lander])
need(is_emptied, 90, "the rover keeps its copy")
for timeout in ["90s"] + ["5s"] * (not CONTROL):
    lander.call("receive", "file", "scan", "--id", sent["id"], "--into", folder(), "--timeout", timeout)
state = lambda: rover.transfers()[0]["state"]
before = state()
team.groups(team.nodes)
until(lambda: not list(rover.dir.glob("files/*.state")), 90)
verdict([before, state()] == ["delivered"] * 2, f"the rover says {before}, and with room {state()}")
