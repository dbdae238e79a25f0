"""Two nodes part on the mesh amid deletions, and still hear each other on a radio without that type. `in_step` stays false.

`--control` has no such radio. Needs the Python client.
"""

import time

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, SLOW_RADIO, line, team

tables = type_table("cell", "latest", "key") + ("" if CONTROL else SLOW_RADIO)
nodes = team("voter", "voter", "voter", tables=tables)
line(0, 1, 2, 0)
clients = [rille.Client(node.start().dir) for node in nodes]


def churn(seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for client in clients[::2]:
            key = str(time.monotonic())
            client.write("cell", key, b"v")
            client.delete("cell", key)
        time.sleep(0.02)


def steps() -> list[bool]:
    return [client.get("cell", "k").in_step for client in clients]


# Their digests must differ just as they part, which takes a few tries.
for _ in range(4):
    line(0, 1, 2, 0)
    churn(7)
    line(0, 1, 2)
    time.sleep(5)
    if not until(lambda: all(steps()), 30):
        lab.verdict(False, f"in step: {steps()}")
lab.verdict(True, "all are in step")
