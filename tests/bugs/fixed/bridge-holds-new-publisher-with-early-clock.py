#!/usr/bin/env python3
"""Each message of a bulk `all` topic is saved (ros2.md).

A transient-local program keeps the last of its five notes, which the bridge then finds and saves. Its next run has the same GID, and a wall
clock that is an hour behind, as on a robot without a real-time clock. It publishes two notes and runs on. Expected: they are saved.
--control: its clock is right.
"""

import glob

from clients_lab import CONTROL, robots
from connectors_lab import HERE, Program, need, until, verdict

_, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
stored = lambda: "".join(rover.stored("finding", "/notes"))
(profile := rover.file.with_name("prefix.xml")).write_text(
    '<profiles xmlns="http://www.eprosima.com"><participant profile_name="same" is_default_profile="true">'
    "<rtps><prefix>01.0f.01.02.03.04.05.06.07.08.09.00</prefix></rtps></participant></profiles>"
)
(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


def run(texts: str, depth: int, clock: str) -> Program:
    faked = {"LD_PRELOAD": library, "FAKETIME": clock, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    program = Program(
        rover.python(HERE / "ros_program.py", FASTRTPS_DEFAULT_PROFILES_FILE=str(profile), **faked)
    )
    notes = program.publisher("/notes", latched=True, depth=depth)
    [notes.write(it) for it in texts]
    need(lambda: len(notes.wrote) == len(texts), "the program publishes")
    rover.start_bridge()
    need(lambda: notes.matched, "the program finds the bridge")
    need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
    return program


first = run("abcde", 1, "+0")
need(lambda: stored() == "e", "the last note is saved")
rover.stop_bridge(), first.quit()
run("xy", 2, "+0" if CONTROL else "-3600")
verdict(until(lambda: stored() == "exy", 60), f"the node has {stored()!r}; log: {rover.warnings()!r}")
