"""`lost` means that a file cannot arrive (guide/files.md).

A mule has all of a rover's file. The rover gets a new disk, and then all three meet the lander, whose program waits for the file.
--control: the rover only restarts.
"""

import os
import shutil
import time

import rille

from record_lab import CONTROL, FOLDER, kind, team, until, verdict

radio, nodes = team(3, [kind("file", "all", "key", files=True)])
rover, mule, lander = (node.start() for node in nodes)
radio.groups(nodes)
assert until(lambda: all(node.status()["in_step"] for node in nodes), 30)


def is_whole(node) -> bool:
    with rille.Client(node.dir) as client:
        return any(file.bytes == file.size for file in client.transfers())


radio.groups([rover, mule])
(FOLDER / "scan").write_bytes(os.urandom(1_000_000))
rille.Client(rover.dir).send_file("file", FOLDER / "scan", carry=True)
assert until(lambda: is_whole(mule), 50)
rover.kill()
if not CONTROL:
    rover.wipe()
    shutil.rmtree(rover.dir / "files")
rover.start()
radio.groups(nodes)
try:
    rille.Client(lander.dir).receive_file("file", "scan", into=FOLDER / "files", timeout=60)
except rille.Invalid as error:
    began = time.monotonic()
    has_arrived = until(lambda: is_whole(lander), 50)
    verdict(not has_arrived, f"{error!r}; whole {time.monotonic() - began:.0f} s later: {has_arrived}")
verdict(True, "the file has arrived")
