#!/usr/bin/env python3
"""A message that the node can never take must not cost the topic's other messages.

The team has `disk_budget = "4 MiB"` and empty logs. One message of 1.5 MB, over a quarter of that, is followed by ten small
ones. Expected: the small ones arrive. With --control the large one has 0.9 MB.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}], 20_000_000)
for robot in (lander, rover):
    robot.node.process.terminate(), robot.node.process.wait()
    file = robot.node.dir / "team.toml"
    text = file.read_text().replace('# disk_budget = "20 GB"', 'disk_budget = "4 MiB"')
    # The lab's padding would compress to nothing, unlike an image.
    file.write_text(text.replace('name = "finding"', 'name = "finding"\ncompress = false'))
    robot.node.start()
    robot.start_bridge()
notes, heard = rover.program().publisher("/notes"), lander.program().subscriber("/n1/notes")
need(lambda: notes.matched and heard.matched, "discovery")
time.sleep(1)
notes.write("first")
need(lambda: heard.got, "the first message arrives")
notes.write("large", 900_000 if CONTROL else 1_500_000)
time.sleep(2)
for number in range(10):
    notes.write(number)
until(lambda: "9" in heard.texts, 25)
rover.stop_bridge()
print(rover.warnings(), end="")
small = sum(text.isdigit() for text in heard.texts)
verdict(small == 10, f"{DDS}: {small} of the 10 small messages after the large one arrived")
