#!/usr/bin/env python3
"""A program that the bridge does not hear costs the robot's other programs no message (ros2.md).

The robot's transports keep the bridge from UDP. A viewer with a /dev/shm of its own subscribes. Expected: the log tells of it, and all notes are saved.
--crash: the robot's profile has only the bridge's lease, and the viewer is killed before it is heard. --gateway: the bridge of another team subscribes.
In those the bridge must not turn to UDP either, which loses large best-effort messages. --control: no such program comes.
"""
# Variants: --crash, --gateway

import os
import subprocess
import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import HERE, SOURCED, Program, Robot, lab, need, spans, until, verdict

CRASH, GATEWAY = (it in sys.argv for it in ("--crash", "--gateway"))
_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
if CRASH:
    (profile := rover.file.with_name("own.xml")).write_text(
        '<profiles xmlns="http://www.eprosima.com"><participant profile_name="own" is_default_profile="true">'
        "<rtps><builtin><discovery_config><leaseDuration><sec>50</sec></leaseDuration>"
        "</discovery_config></builtin></rtps></participant></profiles>"
    )
    os.environ["FASTRTPS_DEFAULT_PROFILES_FILE"] = str(profile)
elif not GATEWAY:
    os.environ["FASTDDS_BUILTIN_TRANSPORTS"] = "LARGE_DATA"
rover.start_bridge()
notes = rover.program().publisher("/notes")
stored = lambda: rover.stored("finding", "/notes")
need(lambda: notes.write("hello") or time.sleep(0.5) or stored(), "the bridge hears the publisher", 60)
if not GATEWAY and not CONTROL:
    apart = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
    words = [*apart, *SOURCED, "env", f"ROS_DOMAIN_ID={rover.domain}", "python3", HERE / "ros_program.py"]
    lab.started.append(
        viewer := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )
    view = Program(viewer).subscriber("/n0/notes")
    need(lambda: view.matched, "the viewer finds the bridge", 60)
    if CRASH:
        time.sleep(0.5)
        view.program.kill()
elif not CONTROL:
    home = lab.FOLDER / "other"
    words = [
        lab.RILLE,
        "init",
        home,
        "--nodes",
        "gate,base",
        "--addresses",
        "127.0.0.1:7001,127.0.0.1:7002",
        "--rate-bps",
        "1000000",
    ]
    subprocess.run(words, check=True, capture_output=True)
    Robot(
        lab.Node(home / "gate").start(), rover.domain, [{"name": "/n0/notes", "type": "finding"}]
    ).start_bridge()
sent = list(range(350))
for number in sent:
    notes.write(number)
    time.sleep(0.2)
saved = lambda: [int(it) for it in stored() if it != "hello"]
verdict(
    until(lambda: time.sleep(0.5) or saved() == sent, 10)
    and rover.warnings().count("not heard") == (not (CRASH or GATEWAY or CONTROL)),
    f"the node has {spans(saved())} of {len(sent)}, and the bridge's exit status is {rover.bridge.poll()}; log: {rover.warnings()!r}",
)
