#!/usr/bin/env python3
"""Each bulk `all` message is saved once, and a restart repeats no transient-local history (ros2.md).

A publisher keeps all but ten of 26,000 scans, which is more than the bridge keeps marks of. The node has all. The bridge restarts, and the
publisher is killed while its history is on the way. Its next run has the same GID, and publishes one scan. Expected: the node has each once.
--lost: there are 300 scans, whose marks are lost, so those that came are set aside.
--pause: the same, but the publisher has a long lease, and is frozen for 80 s instead.
--control: it is neither killed nor frozen.
"""
# Variants: --lost, --pause

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from clients_lab import CONTROL, robots
from connectors_lab import HERE, End, Program, need, spans, verdict

PAUSE = "--pause" in sys.argv
LOST = PAUSE or "--lost" in sys.argv
TOTAL = 300 if LOST else 26_000
lander, rover = robots(2, [{"name": "/scans", "type": "finding", "qos": "transient-local"}])
lander.node.stop()
STATE = Path(os.environ["XDG_STATE_HOME"])
stored = lambda: [int(text) for text in rover.stored("finding", "/scans")]
(profile := rover.file.with_name("own.xml")).write_text(
    '<profiles xmlns="http://www.eprosima.com"><participant profile_name="same" is_default_profile="true">'
    "<rtps><prefix>01.0f.01.02.03.04.05.06.07.08.09.00</prefix><builtin><discovery_config>"
    f"<leaseDuration><sec>{200 if PAUSE else 5}</sec></leaseDuration>"
    "</discovery_config></builtin></rtps></participant></profiles>"
)


def publisher() -> End:
    env = {"FASTRTPS_DEFAULT_PROFILES_FILE": str(profile), "FASTDDS_BUILTIN_TRANSPORTS": "UDPv4"}
    program = Program(rover.python(HERE / "ros_program.py", **env))
    return program.publisher("/scans", latched=True, depth=TOTAL - 10)


rover.start_bridge()
scans = publisher()
scans.write(0)
need(stored, "the bridge hears the publisher")
for number in range(1, TOTAL):
    scans.write(number, 100_000 if number < 300 else 0)
    time.sleep(0.01 if number < 300 else 0.0005)
need(lambda: time.sleep(1) or stored() == list(range(TOTAL)), "the node has all", 90)
rover.stop_bridge()
if LOST:
    next(STATE.rglob("scans.marks")).unlink()
subprocess.run("tc qdisc add dev lo root tbf rate 16mbit burst 200k limit 64m".split(), check=True)
rover.start_bridge()
need(lambda: rover.log.read_text().count("bridging") == 2, "the bridge starts")
time.sleep(8)
if not CONTROL:
    scans.program.signal(signal.SIGSTOP if PAUSE else signal.SIGKILL)
# This drops what the link still holds.
subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
if not CONTROL:
    time.sleep(80 if PAUSE else 8)
    if PAUSE:
        scans.program.signal(signal.SIGCONT)
        time.sleep(20)
    else:
        scans = publisher()
scans.write(TOTAL)
need(lambda: time.sleep(1) or TOTAL in stored(), "a new scan is saved", 60)
time.sleep(2)
aside = len(list(STATE.rglob("scans.*.unsure/*")))
words = "it is unknown" if PAUSE else f"{aside} messages of /scans are set aside"
is_told = words in rover.warnings() if LOST and not CONTROL else not aside
verdict(
    stored() == list(range(TOTAL + 1)) and is_told,
    f"0-{TOTAL} were published; the node has {spans(stored())}, and {aside} are set aside; log: {rover.warnings()!r}",
)
