"""Nodes that stay connected end with the highest value that survives on any of them (P4), after a fetch too.

c fetches a's newest tile ahead of a backlog, and a dies. b, c and d then stay in range. Expected: they agree.
With --retire a is retired first. With --control c meets a for as long, and fetches nothing.
"""

import os
import sys
import time

import values_lab as lab

K = "map.coarse"
team = lab.Team("abcd", top="disk_faults = 1")
a, b, c, d = team.start()
a.client().write(K, "tile", b"old")
lab.need(lambda: all(node.value(K, "tile") for node in team.nodes), 20, "all get the old tile")
team.groups()
for first in (0, 50):
    a.client().write_batch([(K, f"t/{n}", os.urandom(20000)) for n in range(first, first + 50)])
version = a.client().write(K, "tile", b"new").version
team.groups([a, c])
if not lab.CONTROL:
    c.client().fetch(K, "tile", newer_than=version - 1, timeout=20)
time.sleep(2)
a.kill()
team.join()
time.sleep(22)
if "--retire" in sys.argv:
    answer = b.call("retire", "a", "--yes", "--timeout", "40s")
    lab.need(lambda: answer.returncode == 0, 0, f"retire: {answer}")
seen = lambda: [node.value(K, "tile") for node in (b, c, d)]
lab.verdict(bool(lab.until(lambda: len(set(seen())) == 1, 15, 1)), f"b, c and d read {seen()}")
