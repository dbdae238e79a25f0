#!/usr/bin/env python3
"""A crash is no sign of a restore (disk-faults.md). Model-written.

The robot's set-up keeps `log/` at 0750 for a group that exports it, as a line of tmpfiles.d does: before a start it sets the mode only
if that differs. The node is killed three times. Expected: no start takes the log for a backup. --control: the set-up keeps it at 0700.
"""

import time

import lab

node, *others = lab.team(3)
mode, log = 0o700 if lab.CONTROL else 0o750, node.dir / "log"
log.mkdir(exist_ok=True)
for other in others:
    other.start()
for _ in range(4):
    if log.stat().st_mode & 0o777 != mode:
        log.chmod(mode)
    node.start()
    lab.need(lambda: node.json("status").get("voting"), 60, "the node does not vote")
    node.call("put", "finding", "k", data=b"x")
    time.sleep(1)
    node.kill()
alarms = node.log().count("may be a backup")
lab.verdict(not alarms, f"{alarms} of 3 starts after a crash took the log for a backup")
