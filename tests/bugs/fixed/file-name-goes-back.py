"""A program takes the newest "plan" by its name, and removes it. Once the origin has forgotten that, it is given an older plan.

The origin forgets it after 1,000 further files, or with --cancel when it gives up on another recipient.
With --control neither happens. Needs the Python client.
"""

import sys
import time

import rille

import lab
from field_lab import type_table, until
from roles_lab import CONTROL, line, team

CANCEL = "--cancel" in sys.argv
nodes = team(
    *["voter"] * (2 + CANCEL), rate_bps=8_000_000, tables=type_table("file", "all", "key", "files = true")
)
line(0, 1)
origin, rover = (rille.Client(node.start().dir) for node in nodes[:2])
(inbox := lab.FOLDER / "inbox").mkdir()


def send(name: str, text: str) -> int:
    (lab.FOLDER / "out").write_text(text)
    return origin.send_file("file", lab.FOLDER / "out", name=name).id


def next_plan() -> str | None:
    try:
        file = rover.receive_file("file", "plan", into=inbox, timeout=20)
    except TimeoutError:
        return None
    rover.remove_file("file", file.name, id=file.id)
    text = (inbox / "plan").read_text()
    (inbox / "plan").unlink()
    return text


send("plan", "old")
newest = send("plan", "new")
assert until(
    lambda: [file.state for file in rover.transfers()] == [rille.rille_pb2.Transfer.STATE_WHOLE] * 2, 30
)
plans = [next_plan()]
time.sleep(2)
if CANCEL:
    origin.remove_file("file", "plan", id=newest)
else:
    for number in range(900 if CONTROL else 1000):
        send(f"image-{number}", "x")
    until(lambda: all(file.state != file.STATE_SENDING for file in origin.transfers()), 120)
plans.append(next_plan())
lab.verdict(plans == ["new", None], f"the program was given {plans}")
