"""A rover sends a file while a teammate sleeps, and then gets a blank disk. The sleeper wakes, and gets the file from the lander.

Every recipient now has it whole, so its origin must call it `delivered`, and not `lost`, which means "Send it again".
With --control the rover keeps its disk.
"""

import json
import os
import shutil

import lab
from lab import CONTROL, FOLDER, need, until, verdict

lander, rover, sleeper = lab.team(3)


def file_at(node: lab.Node) -> dict:
    return json.loads(node.call("transfers", "--json").stdout or "{}")


def told() -> list[str]:
    return [recipient["state"] for recipient in file_at(rover).get("recipients", [])]


lander.start()
rover.start()
(FOLDER / "scan.laz").write_bytes(os.urandom(90_000))
rover.call("send", "file", FOLDER / "scan.laz")
need(lambda: "whole" in told(), 90, "the lander did not get the file")
rover.kill()
if not CONTROL:
    rover.wipe()
    shutil.rmtree(rover.dir / "files")
rover.start()
need(
    lambda: file_at(rover).get("state") == ("sending" if CONTROL else "lost"),
    90,
    "the rover has not learned of its file",
)
sleeper.start()
need(
    lambda: file_at(sleeper).get("state") == "whole" and told() == ["whole", "whole"],
    90,
    "the sleeper did not get the file",
)
until(lambda: file_at(rover)["state"] == "delivered", 30)
verdict(
    file_at(rover)["state"] == "delivered",
    f"its origin says {file_at(rover)['state']!r}, with recipients {told()}",
)
