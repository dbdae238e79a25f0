"""Restarts must give a long-lived time-sensitive value no lead over a later write. --control: one restart, not two."""

import time

from values_lab import CONTROL, TYPES, Team, until, verdict

GOAL = '[[type]]\nname = "goal"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "120s"\n'
team = Team(["base", "rover"], TYPES + GOAL)
base, rover = team.start()
team.groups()
rover.client().write("pose", "rover", b"here")
for _ in range(1 if CONTROL else 2):
    rover.kill()
    rover.start()
rover.client().write("goal", "k", b"earlier")
time.sleep(0.7)
base.client().write("goal", "k", b"later")
team.join()
ends = lambda: [node.value("goal", "k") for node in team.nodes]  # noqa: E731
verdict(bool(until(lambda: ends() == [b"later"] * 2, 8)), f"the nodes end with {ends()}")
