#!/usr/bin/env python3
"""A node whose clock has gone back by an hour is backed up, and writes a warning that b gets. The backup is put back with
`rille restored`. The node saves a new warning that lives for ten minutes, restarts cleanly, and meets b.

Expected: b delivers the new warning, and `wait_received` for b is true only then.
`--control`: a does not restart before it meets b.
"""

import shutil
import time

import values_lab as lab

TYPE = '[[type]]\nname = "warning"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'


def warnings(node: lab.Node) -> list[bytes]:
    return [getattr(e, "payload", b"(gap)") for e in node.client().subscribe("warning", follow=False)]


team = lab.Team("abc", lab.TYPES + TYPE)
a, b, c = team.start()
a.client().write("pose", "", b"here")
time.sleep(6)
a.stop()
shutil.copytree(a.dir / "log", lab.FOLDER / "backup")
a.clock = -3600
a.start()
time.sleep(6)
old = a.client().write("warning", "", b"old")
lab.need(lambda: b"old" in warnings(b), 10, "b gets the first warning")
team.groups([b, c])
a.kill(), a.wipe()
shutil.copytree(lab.FOLDER / "backup", a.dir / "log")
lab.need(lambda: lab.subprocess.run([lab.RILLE, "restored", a.dir]).returncode == 0, 0, "rille restored")
a.start()
receipt = a.client().write("warning", "", b"rockfall")
if not lab.CONTROL:
    a.stop(), a.start()
team.join()
is_received = a.client().wait_received(receipt, "b", timeout=30)
lab.until(lambda: b"rockfall" in warnings(b), 10)
got = warnings(b)
lab.verdict(
    b"rockfall" in got,
    f"versions {old.version:#x} and {receipt.version:#x}; wait_received: {is_received}; b delivers {got}",
)
