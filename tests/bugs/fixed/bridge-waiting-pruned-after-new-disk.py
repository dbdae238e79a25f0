#!/usr/bin/env python3
"""Messages are "kept until reliable subscribers acknowledge or --patience ends"; after a lost disk "a running bridge puts [the cursors] back".

A subscriber acknowledges a message and ends. The node gets a blank disk, while the bridge runs on. A teammate then sends 100 messages of 40 kB, which the budget
of 4 MiB cannot all keep. Expected: the next subscriber gets every one that was saved, since writes are refused first. `--control` keeps the disk.
"""

import os
import time

import rille

from connectors_lab import CONTROL, DDS, cdr, need, robots, spans, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}], 20_000_000)
for robot in lander, rover:
    robot.node.kill()
    file = robot.node.dir / "team.toml"
    file.write_text('disk_budget = "4 MiB"\n' + file.read_text())
    robot.node.start()
lander.start_bridge("--state", f"{lander.node.dir}.state")
first = lander.program().subscriber("/n1/notes")
rover.put("finding", "/notes", "first")
need(lambda: first.got, "the first message arrives")
time.sleep(2)
first.program.quit()
time.sleep(1)
rover.put("finding", "/notes", 0)
time.sleep(2)
lander.node.kill()
CONTROL or lander.node.wipe()
lander.node.start()
need(lambda: len(lander.stored("finding", "/notes")) == 2, "the node is refilled")
time.sleep(3)
cursors, saved, client = lander.node.json("status")["cursors"], 1, rille.Client(rover.node.dir)
end = time.monotonic() + 25
while saved <= 100 and time.monotonic() < end:
    try:
        client.write("finding", "/notes", cdr(str(saved).ljust(60, "_") + os.urandom(30_000).hex()))
        saved += 1
        time.sleep(0.1)
    except rille.DiskFull:
        time.sleep(0.5)
time.sleep(3)
second = lander.program().subscriber("/n1/notes")
need(lambda: str(saved - 1) in second.texts, "the last message arrives", 50)
lost = [number for number in range(saved) if str(number) not in second.texts]
verdict(
    not lost,
    f"{DDS}: the node had the cursors {cursors}; of {saved} saved messages the subscriber never got {spans(lost)}",
)
