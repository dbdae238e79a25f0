#!/usr/bin/env python3
"""Each message of a bulk `all` topic is saved (ros2.md).

A transient-local program publishes five notes over 20 s, and the bridge loses its marks of them. The program's next run has the same GID, and
its clock starts at the same time, as on a robot without a real-time clock. It keeps the last two of its three notes, and runs on.
Their numbers and stamps suit the old history. Expected: the node's log shows that they are new, and they are saved.
"""

import glob
import os
import time
from pathlib import Path

from clients_lab import robots
from connectors_lab import HERE, End, Program, need, until, verdict

_, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
stored = lambda: "".join(rover.stored("finding", "/notes"))
(profile := rover.file.with_name("prefix.xml")).write_text(
    '<profiles xmlns="http://www.eprosima.com"><participant profile_name="same" is_default_profile="true">'
    "<rtps><prefix>01.0f.01.02.03.04.05.06.07.08.09.00</prefix></rtps></participant></profiles>"
)
(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


def run(texts: str, depth: int, pause: int) -> End:
    faked = {"LD_PRELOAD": library, "FAKETIME": "@2020-01-01 00:00:00", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    program = Program(
        rover.python(HERE / "ros_program.py", FASTRTPS_DEFAULT_PROFILES_FILE=str(profile), **faked)
    )
    notes = program.publisher("/notes", latched=True, depth=depth)
    notes.write(texts[0])
    need(lambda: notes.wrote, "the program publishes")
    time.sleep(pause)
    [notes.write(it) for it in texts[1:]]
    need(lambda: len(notes.wrote) == len(texts), "the program goes on")
    rover.start_bridge()
    return notes


first = run("abcde", 5, 20)
need(lambda: stored() == "abcde", "the notes are saved")
rover.stop_bridge(), first.program.quit()
next(Path(os.environ["XDG_STATE_HOME"]).rglob("notes.marks")).unlink()
run("xyz", 2, 10)
verdict(until(lambda: stored() == "abcdeyz", 45), f"the node has {stored()!r}; log: {rover.warnings()!r}")
