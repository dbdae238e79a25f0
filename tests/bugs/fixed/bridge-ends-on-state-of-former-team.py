#!/usr/bin/env python3
"""The bridge's state does no harm in a team that was made anew (ros2.md: "unless its type or team is new").

A trial team has n0, n1 and n2. A subscriber on n0 takes a note of n2's, and ends; --patience passes. The team is made anew in the same folder, with n0 and n1.
The bridge starts, but ends with an error as soon as a program subscribes to /n1/notes, at each start.
--control: the bridge's state is deleted with the team.
"""

import shutil
import time

from connectors_lab import CONTROL, lab, need, robots, until, verdict

topics, state = [{"name": "/notes", "type": "finding"}], lab.FOLDER / "state"
options = "--state", str(state), "--patience", "8s"
trial = robots(3, topics)
trial[0].start_bridge(*options)
program = trial[0].program()
ends = [program.subscriber(f"/n{index}/notes") for index in (1, 2)]
for robot in trial[1:]:
    robot.put("finding", "/notes", "trial")
need(lambda: all(end.got for end in ends), "the trial's notes arrive")
time.sleep(2)
program.quit()
time.sleep(2)
trial[1].put("finding", "/notes", "unheard")
time.sleep(11)
trial[0].stop_bridge()
for robot in trial:
    robot.node.kill()

shutil.rmtree(trial[0].node.dir)
if CONTROL:
    shutil.rmtree(state)
lander, rover = trial[:2]
first, rover.node = lab.team(2)
first.dir.rename(lander.node.dir)
lander.node.start(), rover.node.start()
rover.put("finding", "/notes", "new")
heard, statuses = lander.program().subscriber("/n1/notes"), []
while len(statuses) < 2 and not heard.got:
    lander.start_bridge(*options)
    until(lambda: heard.got or lander.bridge.poll() is not None, 30)
    statuses.append(lander.bridge.poll())
    lander.stop_bridge()
verdict(
    heard.texts == ["new"],
    f"the subscriber got {heard.texts}; the bridge ended with {statuses}: {lander.warnings().splitlines()[-1:]}",
)
