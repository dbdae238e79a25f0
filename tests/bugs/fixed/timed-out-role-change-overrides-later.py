#!/usr/bin/env python3
"""A change of role that exits with 0 stands until somebody asks for another. A call that was given up never takes effect after
a later one on the same subject (api.md).

One of three voters sleeps. `team change --set n1 --role relay --timeout 3s` exits with 4, since the new majority is
not running. The operator takes it back on the same node with `--set n1 --role voter`, which exits with 0. Then the sleeper wakes.
--control: the first command is left out.
"""

import time

from relays_lab import CONTROL, Team, until, verdict

a, b, c = Team("voter", "voter", "voter").start()
assert all(node.client.claim(node.name, timeout=30) for node in (a, b, c))
time.sleep(2)
c.stop()
first = None if CONTROL else a.set_role(b, "relay", "3s")
assert CONTROL or first != 0
second = a.set_role(b, "voter", "20s")
if second != 0:
    verdict(True, f"the later change exits with {second}")
assert b.role() == "voter"
time.sleep(10)
c.start()
until(lambda: b.role() != "voter", 20)
write = b.call("put", "finding", "k", "v")
print(write.stderr.decode())
verdict(
    b.role() == "voter",
    f"relay: exit {first}; then voter: exit {second}; n1 ends as a {b.role()}, and its write exits with {write.returncode}",
)
