"""A recipient comes back two hops away, behind a relay that holds a large file for it. Smaller files that were sent later wait for that.

Needs the Python client.
"""

import os
import time

import rille

import lab
from field_lab import type_table, until
from roles_lab import line, team

LARGE = 12_000_000

nodes = team(
    "voter", "voter", "voter", rate_bps=8_000_000, tables=type_table("file", "all", "key", "files = true")
)
line(0, 1)
origin, relay, far = (rille.Client(node.start().dir) for node in nodes)
inbox = lab.FOLDER / "inbox"
inbox.mkdir()


def send(name: str, size: int) -> None:
    (lab.FOLDER / name).write_bytes(os.urandom(size))
    origin.send_file("file", lab.FOLDER / name)


def of_large(client: rille.Client) -> int:
    return sum(file.bytes for file in client.transfers() if file.name == "large")


send("large", LARGE)
assert until(lambda: of_large(relay) == LARGE, 120)
send("while away", 300_000)
line(0, 1, 2)
far.receive_file("file", "while away", into=inbox, timeout=120)
began = time.monotonic()
send("small", 19)
far.receive_file("file", "small", into=inbox, timeout=120)
took, share = time.monotonic() - began, of_large(far) / LARGE
lab.verdict(share < 0.5, f"both came with {share:.0%} of the large file, the second in {took:.1f} s")
