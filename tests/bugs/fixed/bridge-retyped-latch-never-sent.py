#!/usr/bin/env python3
"""A late subscriber of a transient-local `latest` topic gets the current message.

/map is moved to a more urgent type in the bridge file, and the bridges are restarted. Its publisher runs on. Expected: a
subscriber on the teammate gets the map. With --control the bridges also get an empty state directory. With --new-team the file
stays, and the team is made anew in the same directories, as for the next mission.
"""
# Variants: --new-team

import shutil
import sys

import lab
from connectors_lab import CONTROL, DDS, need, robots, until, verdict

both = lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
state = ["--state", str(lab.FOLDER / "state")]
lander.start_bridge(*state), rover.start_bridge(*state)
rover.program().publisher("/map", latched=True, depth=1).write("the-map")
heard = lander.program().subscriber("/n1/map", latched=True)
need(lambda: heard.got, "the map arrives")
heard.program.quit()
for robot in both:
    robot.stop_bridge()
    robot.node.process.terminate(), robot.node.process.wait()
if "--new-team" in sys.argv:
    shutil.rmtree(rover.node.dir.parent / "n0"), shutil.rmtree(rover.node.dir.parent / "n1")
    for robot, fresh in zip(both, lab.team(2)):
        fresh.dir.rename(robot.node.dir)
else:
    for robot in both:
        with open(robot.node.dir / "team.toml", "a") as file:
            file.write('\n[[type]]\nname = "map.urgent"\npolicy = "latest"\nurgency = "mission-critical"\n')
        robot.file.write_text(robot.file.read_text().replace("map.coarse", "map.urgent"))
if CONTROL:
    shutil.rmtree(state[1])
for robot in both:
    robot.node.start()
need(lambda: all(robot.node.json("status").get("in_step") for robot in both), "the nodes meet")
lander.start_bridge(*state), rover.start_bridge(*state)
heard = lander.program().subscriber("/n1/map", latched=True)
need(lambda: heard.matched, "discovery")
until(lambda: heard.got, 20)
verdict(
    heard.texts == ["the-map"],
    f"{DDS}: the late subscriber got {heard.texts}; the bridge logged {rover.warnings()!r}",
)
