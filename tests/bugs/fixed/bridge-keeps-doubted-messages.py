#!/usr/bin/env python3
"""Messages that may be an old history are kept through a stop, and saved if nothing proves them so (ros2.md).

A program publishes five notes. Its next run has the same GID, and keeps only the last two of its three, and the bridge has lost its marks.
The bridge is stopped while it doubts those, and the program ends. Expected: the next run of the bridge saves them, and a third after a kill does not again.
"""

import os
import signal
import time
from pathlib import Path

from clients_lab import robots
from connectors_lab import HERE, Program, need, until, verdict

_, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
stored = lambda: rover.stored("finding", "/notes")
(profile := rover.file.with_name("prefix.xml")).write_text(
    '<profiles xmlns="http://www.eprosima.com"><participant profile_name="same" is_default_profile="true">'
    "<rtps><prefix>01.0f.01.02.03.04.05.06.07.08.09.00</prefix></rtps></participant></profiles>"
)


def run(texts: str, depth: int) -> None:
    program = Program(rover.python(HERE / "ros_program.py", FASTRTPS_DEFAULT_PROFILES_FILE=str(profile)))
    notes = program.publisher("/notes", latched=True, depth=depth)
    [notes.write(it) for it in texts]
    need(lambda: len(notes.wrote) == len(texts), "the program publishes")
    rover.start_bridge()
    need(lambda: notes.matched, "the program finds the bridge")
    need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
    rover.stop_bridge(), program.quit()


run("abcde", 5)
next(Path(os.environ["XDG_STATE_HOME"]).rglob("notes.marks")).unlink()
run("xyz", 2)
need(lambda: stored() == list("abcde"), "the new notes are in doubt")
rover.start_bridge()
until(lambda: stored() == list("abcdeyz"), 30), time.sleep(2)
rover.stop_bridge(signal.SIGKILL), rover.start_bridge(), time.sleep(16)
verdict(stored() == list("abcdeyz"), f"the node has {stored()}; log: {rover.warnings()!r}")
