#!/usr/bin/env python3
"""The bridge drops a message as a repeat only on proof (ros2.md).

Three runs of a program each publish five notes and a map. A profile gives all the same GID, as chance does to a program in a container.
Expected: the node has all notes, and the last map. With --latched the topics are transient-local, and the bridge restarts between the runs.
--control: each run has a GID of its own.
"""
# Variants: --latched

import sys

from clients_lab import CONTROL, robots
from connectors_lab import HERE, Program, need, until, verdict

LATCHED = "--latched" in sys.argv
qos, kinds = "transient-local" if LATCHED else "reliable", {"/notes": "finding", "/map": "map.coarse"}
_, rover = robots(2, [{"name": name, "type": kind, "qos": qos} for name, kind in kinds.items()])
rover.start_bridge()
profile, due, wrong = rover.file.with_name("prefix.xml"), [], []
for run in range(3):
    profile.write_text(
        '<profiles xmlns="http://www.eprosima.com"><participant profile_name="same" is_default_profile="true">'
        f"<rtps><prefix>01.0f.01.02.03.04.05.06.07.08.09.0{run * CONTROL}</prefix></rtps></participant></profiles>"
    )
    program = Program(rover.python(HERE / "ros_program.py", FASTRTPS_DEFAULT_PROFILES_FILE=str(profile)))
    notes, chart = (program.publisher(name, latched=LATCHED) for name in kinds)
    need(lambda: notes.matched and chart.matched, "the program finds the bridge")
    for number in range(5):
        due.append(f"{run}-{number}")
        notes.write(due[-1])
    chart.write(run)
    stored = lambda: [rover.stored(kind, name) for name, kind in kinds.items()]
    if not until(lambda: stored() == [due, [str(run)]], 30):
        wrong.append(run)
    program.quit()
    if LATCHED:
        rover.stop_bridge(), rover.start_bridge()
verdict(not wrong, f"the node has {stored()}; runs that went wrong: {wrong}")
