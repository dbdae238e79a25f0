#!/usr/bin/env python3
"""A bulk `latest` topic gets the newest message, or the log says why it waits (ros2.md).

A transient-local program publishes 30,000 states. Its next run has the same GID, and its clock starts at the same time, as on a robot
without a real-time clock. The bridge finds it at its third state, and it goes on with one a second. Expected: those are saved within 30 s.
--lost: the bridge has lost its marks, so the log must tell of the wait. --control: the clock is right.
"""
# Variants: --lost

import glob
import os
import sys
import time
from itertools import count
from pathlib import Path

from clients_lab import CONTROL, robots
from connectors_lab import HERE, End, Program, need, until, verdict

LOST = "--lost" in sys.argv and not CONTROL
TOTAL = 30_000
lander, rover = robots(2, [{"name": "/state", "type": "map.coarse", "qos": "transient-local"}])
lander.node.stop()
value = lambda: max(map(int, rover.stored("map.coarse", "/state")), default=-1)
(profile := rover.file.with_name("prefix.xml")).write_text(
    '<profiles xmlns="http://www.eprosima.com"><participant profile_name="same" is_default_profile="true">'
    "<rtps><prefix>01.0f.01.02.03.04.05.06.07.08.09.00</prefix></rtps></participant></profiles>"
)
(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
FAKED = {"LD_PRELOAD": library, "FAKETIME": "@2020-01-01 00:00:00", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def run(first: int, depth: int, pause: int) -> End:
    env = {"FASTRTPS_DEFAULT_PROFILES_FILE": str(profile), **({} if CONTROL else FAKED)}
    states = Program(rover.python(HERE / "ros_program.py", **env)).publisher(
        "/state", latched=True, depth=depth
    )
    states.write(first)
    need(lambda: states.wrote, "the program publishes")
    time.sleep(pause)
    return states


rover.start_bridge()
states = run(0, 0, 15)
for number in range(1, TOTAL):
    states.write(number)
    time.sleep(0.0005)
need(lambda: time.sleep(1) or value() == TOTAL - 1, "the last state is saved", 90)
rover.stop_bridge(), states.program.quit()
if LOST:
    next(Path(os.environ["XDG_STATE_HOME"]).rglob("state.marks")).unlink()
states, numbers = run(TOTAL, 1, 8), count(TOTAL + 1)
states.write(next(numbers)), states.write(next(numbers))
rover.start_bridge()


def is_answered() -> bool:
    states.write(next(numbers))
    time.sleep(1)
    return value() >= TOTAL or LOST and "it is unknown" in rover.warnings()


verdict(until(is_answered, 90 if LOST else 30), f"the node has state {value()}; log: {rover.warnings()!r}")
