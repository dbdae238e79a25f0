"""Model-written. Records that `keep` or an unread cursor has stay stop the node's other types too, for good.

Two connected nodes have 16 MiB each, and owe each other nothing. Four types are kept `"always"`, and are written until they are
refused. A record of another type, and a new version of a value, must then still be taken. `--control` keeps one such type.
`--values` keeps one type too, beside 4 MB of current values. `--cursor` has an unread cursor on four types in place of `keep`.
"""

import os
import sys
import time

import rille

from keep_lab import CONTROL, MIB, Team, verdict

VALUES, CURSOR = "--values" in sys.argv, "--cursor" in sys.argv
kept = ["finding"] if CONTROL or VALUES else ["finding", "sample", "event", "health"]
types = {
    name: dict(policy="all", urgency="mission-critical", **({} if CURSOR else dict(keep="always")))
    for name in kept
}
types |= {
    "image": dict(policy="all", urgency="key"),
    "order": dict(policy="all", urgency="mission-critical"),
    "map": dict(policy="latest", urgency="key"),
    "plan": dict(policy="latest", urgency="mission-critical"),
}
team = Team(2, types, rate=20_000_000, budget=16 * MIB)
team.start("n0", "n1")
client, size, refusal = team.client("n0"), 20_000, None
team.write("n0", "map", range(200 if VALUES and not CONTROL else 1), size)
team.write("n0", "plan", range(1), size)
if CURSOR:
    client.subscribe(kept, cursor="idle").close()


def is_taken(kind):
    try:
        return bool(client.wait_received(client.write(kind, "0", os.urandom(size)), "n1", timeout=3))
    except TimeoutError:
        return False
    except rille.DiskFull as error:
        global refusal
        refusal = error
        return False


count, last = 0, time.monotonic()
while time.monotonic() < last + 8:
    taken = sum(map(is_taken, kept))
    count, last = count + taken, time.monotonic() if taken else last
    time.sleep(0 if taken else 0.5)
others = dict.fromkeys(["image", "order", "map", "plan"], 0)
for _ in range(10):
    others = {kind: taken + is_taken(kind) for kind, taken in others.items()}
    time.sleep(2)
print(refusal)
verdict(
    all(others.values()),
    f"after {count * size} bytes of {kept}, of 10 writes each were taken and received: {others}",
)
