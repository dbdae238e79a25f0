#!/usr/bin/env python3
"""A named cursor repeats only what was not acknowledged (P3).

A program has read findings 0-14, of which 10-14 are from the writer's later boot. Its node is put back to a backup whose cursor stands at 4, and
starts out of range. The program acknowledges its token there, which succeeds. A subscription from the cursor then gives 5-9 again.
The token itself repeats nothing. --control: the cursor is deleted before the acknowledgement.
"""

import shutil
import time

import rille

from clients_lab import CONTROL, team
from lab import FOLDER, drain, give_up, verdict

lander, rover = team(2)
reader, writer = rille.Client(lander.dir), rille.Client(rover.dir)
findings = reader.subscribe("finding", cursor="archive")
numbers = lambda events: [int(it.key) for it in events]


def pass_on(first: int) -> None:
    for number in range(first, first + 5):
        writer.wait_replicated(writer.write("finding", str(number), b""), timeout=30)
        if int(findings.next(30).key) != number:
            give_up("the findings come in order")


pass_on(0)
reader.acknowledge("archive", findings.token())
pass_on(5)
lander.stop(), shutil.copytree(lander.dir / "log", FOLDER / "backup"), lander.start()
rover.stop(), rover.start(), time.sleep(2)
pass_on(10)
token = findings.token()
findings.close(), rover.stop(), lander.stop()
lander.wipe(), shutil.copytree(FOLDER / "backup", lander.dir / "log"), lander.start()
if CONTROL:
    reader.delete_cursor("archive")
reader.acknowledge("archive", token)
both = [reader.subscribe("finding", cursor="archive"), reader.subscribe("finding", token=token)]
time.sleep(2), rover.start(), time.sleep(3)
by_cursor, by_token = (numbers(drain(it)) for it in both)
verdict(
    not by_cursor + by_token,
    f"after 0-14 were acknowledged the cursor gave {by_cursor}, and the token {by_token}",
)
