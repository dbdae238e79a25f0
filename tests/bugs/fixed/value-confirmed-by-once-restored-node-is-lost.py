"""A confirmed time-sensitive value is lost with its writer's disk, because its holder was once restored from a backup.

The rover is restored after the team has missed one of its values. The whole team is then together for 20 s, and status shows no problem.
Later the lander writes a value, which the rover confirms. The rover restarts, and the lander loses its disk, which the base refills.
All meet. The value is in the rover's export, but no node gives it.
With --control, the team has missed nothing. This script is model-written.
"""

import contextlib
import shutil
import subprocess
import time

import rille

from lab import CONTROL, FOLDER, RILLE, need, until, verdict
from record_lab import kind, team

radio, nodes = team(3, [kind("state", "latest", "time-sensitive", expiry="1h")])
rover, lander, base = nodes


def read(node, key: str) -> str | None:
    with contextlib.suppress(rille.CatchingUp), rille.Client(node.dir) as client:
        record = client.get("state", key).record
        return record and record.payload.decode()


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
need(lambda: read(base, "mast"), 20, "the team did not hear the last value")

rover.kill()
rover.wipe()
shutil.copytree(FOLDER / "backup" / "log", rover.dir / "log")
radio.groups(nodes)
rover.start()
time.sleep(20)
is_sound = lambda status: (
    status["in_step"] and status["recovered"] and not status["catching_up"] and not status["problems"]
)
need(lambda: all(is_sound(node.status()) for node in nodes), 30, "the team has not recovered")

radio.groups([rover, lander])
with rille.Client(lander.dir) as client:
    need(
        lambda: client.wait_replicated(client.write("state", "hatch", b"open"), timeout=30),
        1,
        "no confirmation",
    )
lander.kill()
lander.wipe()
rover.stop()
rover.start()
radio.groups([lander, base])
lander.start()
need(lambda: read(lander, "mast"), 30, "the lander was not refilled")
time.sleep(3)
radio.groups(nodes)
holds = until(lambda: all(read(node, "hatch") == "open" for node in nodes), 60, 1)
is_on_disk = b'"key":"hatch"' in subprocess.check_output([RILLE, "export", rover.dir])
verdict(
    holds,
    f"the confirmed value: { {node.name: read(node, 'hatch') for node in nodes} }; in the rover's export: {is_on_disk}",
)
