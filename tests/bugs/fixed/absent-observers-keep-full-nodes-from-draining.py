#!/usr/bin/env python3
"""An absent observer holds up no pruning, and needs no retiring (roles.md). Full nodes that meet drain (promises.md).

Two voters with 8 MiB are apart. Beside each, an observer writes `all` records of 1.2 MB, well under the limit of 2 MiB, until that voter is full. The observers leave, and
the voters meet. Each should get the records that the other holds, and then take writes again.
--control: the observers are retired once they have left.
"""

import time

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter:8 MiB", "voter:8 MiB", "observer", "observer")
a, b, x, y = team.start()
assert x.client.claim("warm-up", timeout=30) and y.client.claim("warm-up-2", timeout=30)
team.groups([a, x], [b, y])
for i in range(5):
    for observer in (x, y):
        observer.put("tile", f"{observer.name}-{i}", 1_200_000)
assert until(lambda: all("full" in str(node.problems()) for node in (a, b)), 60)
time.sleep(5)
x.stop(), y.stop()
owed = set(a.keys("tile")), set(b.keys("tile"))
at_a, at_b = a.follow("tile"), b.follow("tile")
time.sleep(45)
team.groups([a, b])
for observer in (x, y) if CONTROL else ():
    assert a.call("retire", observer.name, "--yes", "--force", "--timeout", "60s").returncode == 0
crossed = lambda: len(owed[0] & set(at_b)) + len(owed[1] & set(at_a))
total, started = len(owed[0] | owed[1]), time.monotonic()
holds = until(lambda: crossed() == total, 120, 1)
write = a.call("put", "tile", "k", "v")
print(write.stderr.decode(), a.problems())
verdict(
    holds,
    f"after {time.monotonic() - started:.0f} s side by side, {crossed()} of {total} replicated records have crossed; a voter's write exits with {write.returncode}",
)
