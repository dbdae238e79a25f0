#!/usr/bin/env python3
"""An orderly stop loses no bulk `all` message that the bridge has acknowledged (ros2.md).

A transient-local publisher has ten notes. The bridge starts, and gets SIGTERM as soon as it has acknowledged them. Expected: the node has all.
--control: it gets SIGTERM 3 s later.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import HERE, Program, need, until, verdict

_, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
# By default the publisher would ask for the acknowledgement only after 3 s.
profile = rover.file.with_name("quick.xml")
profile.write_text(
    '<profiles xmlns="http://www.eprosima.com"><data_writer profile_name="quick" is_default_profile="true">'
    "<times><heartbeatPeriod><sec>0</sec><nanosec>50000000</nanosec></heartbeatPeriod></times></data_writer></profiles>"
)
program = Program(rover.python(HERE / "ros_program.py", FASTRTPS_DEFAULT_PROFILES_FILE=str(profile)))
notes = program.publisher("/notes", latched=True)
for number in range(10):
    notes.write(number)
need(lambda: len(notes.wrote) == 10, "the notes are published")
rover.start_bridge()
need(lambda: notes.matched, "the publisher finds the bridge")
need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
time.sleep(3 * CONTROL)
rover.stop_bridge()
stored = rover.stored("finding", "/notes")
verdict(stored == list("0123456789"), f"the bridge acknowledged 0-9; the node has {stored}")
