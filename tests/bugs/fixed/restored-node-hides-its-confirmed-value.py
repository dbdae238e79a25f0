"""A rover is restored from `rille backup`. From then on it hides a time-sensitive value of its own that was confirmed before the backup.

Before the fault, the team missed one of its values and heard the next. The team is then whole and idle. The value is on the
rover's disk and both teammates give it, but its `get` has none, its subscribers get none, and `in_step` stays false.
With --control, the team has missed nothing. This script is model-written.
"""

import contextlib
import shutil
import time

import rille

from lab import CONTROL, FOLDER, need, until, verdict
from record_lab import kind, team, texts

radio, nodes = team(3, [kind("state", "latest", "time-sensitive", expiry="1h")])
rover, lander, base = nodes


def read(node, key: str) -> tuple:
    with contextlib.suppress(rille.CatchingUp), rille.Client(node.dir) as client:
        record, in_step = client.get("state", key)
        return record and record.payload.decode(), in_step
    return None, "catching up"


radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
with rille.Client(rover.dir) as client:
    need(
        lambda: client.wait_replicated(client.write("state", "drill", b"stowed"), timeout=30),
        1,
        "no confirmation",
    )
    need(lambda: rover.call("backup", FOLDER / "backup").returncode == 0, 1, "no backup")
    radio.groups([lander, base])
    if not CONTROL:
        client.write("state", "lamp", b"on")
    time.sleep(3)
    # The rover is at the edge of the range, and does not hear the lander ask for what it has missed.
    radio.set([(lander, base)], one_way=[(rover, lander)])
    client.write("state", "mast", b"up")
need(lambda: read(base, "mast")[0], 20, "the team did not hear the last value")

rover.kill()
rover.wipe()
shutil.copytree(FOLDER / "backup" / "log", rover.dir / "log")
radio.groups(nodes)
rover.start()
need(lambda: read(rover, "mast")[0], 30, "the rover was not refilled")
holds = until(lambda: read(rover, "drill") == ("stowed", True), 90, 1)
with rille.Client(rover.dir) as client:
    replay = texts(client.subscribe("state"))
verdict(
    holds,
    f"value and in_step: { {node.name: read(node, 'drill') for node in nodes} }; the rover's subscribers get {replay}",
)
