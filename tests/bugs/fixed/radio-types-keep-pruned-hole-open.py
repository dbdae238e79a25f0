"""An observer that has missed pruned records gets no more of their stream, while it hears the writer on a radio without that type.

It waits for the writer to send them. `--control` has no such radio. Needs the Python client.
"""

import os

import rille

import lab
from field_lab import until
from roles_lab import CONTROL, SLOW_RADIO, line, team

nodes = team("voter", "voter", "observer", rate_bps=20_000_000, tables="" if CONTROL else SLOW_RADIO)
file = nodes[1].dir / "team.toml"
file.write_text('disk_budget = "4 MiB"\n' + file.read_text())
line(0, 1, 2, 0)
rover, _, laptop = (rille.Client(node.start().dir) for node in nodes)
rover.wait_received(rover.write("tile", "first", b"v"), "n2", timeout=60)
receipts = [rover.write("tile", str(number), os.urandom(100_000)) for number in range(60)]
rover.wait_received(receipts[0], "n2", timeout=60)
line(0, 1)
rover.wait_replicated(receipts[-1], timeout=120)
line(0, 1, 2)
rover.write("tile", "last", b"v")


def keys() -> list[str]:
    return [getattr(event, "key", "GAP") for event in laptop.subscribe("tile", follow=False)]


until(lambda: "last" in keys(), 45, step=1)
lab.verdict("last" in keys(), f"the observer has {keys()}")
