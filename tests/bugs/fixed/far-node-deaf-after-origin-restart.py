#!/usr/bin/env python3
"""After an origin restarts, a node two hops away often gets none of its new time-sensitive records while an old one lives.

In a chain n0 - n1 - n2 on idle, perfect links, n0 writes warnings that live for 60 s, and restarts. It does so up to six times.
Expected: each reaches n2 within seconds. `--control` leaves out the restarts. `--latest` uses a `latest` type.
"""

import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team, now

policy = "latest" if "--latest" in sys.argv else "all"
team = Team(
    3,
    {"warning": dict(policy=policy, urgency="time-sensitive", expiry="60s")},
    broadcast="--unicast" not in sys.argv,
)
got = {"n1": set(), "n2": set()}


def listen(n):
    for event in rille.Client(team.dir(n), patience=30).subscribe("warning"):
        got[n].add(getattr(event, "payload", None))


try:
    team.groups(["n0", "n1"], ["n1", "n2"])
    team.start(*team.names, wait=False)
    for n in got:
        threading.Thread(target=listen, args=(n,), daemon=True).start()
    n0 = rille.Client(team.dir("n0"), patience=30)
    for boot in range(7):
        time.sleep(2)
        sent, began = [], now()
        while not sent or sent[0] not in got["n2"]:
            if now() > began + 20:
                counts = {n: len(got[n] & set(sent)) for n in got}
                leave(
                    1,
                    f"after restart {boot}, n0 has written {len(sent)} warnings in 20 s, and these have come: {counts}",
                )
            sent.append(b"%d-%d" % (boot, len(sent)))
            n0.write("warning", "k" + str(len(sent)), sent[-1])
            time.sleep(1)
        # A listener with more than 32 parts tells its exact frontier. Without these the fault is rarer.
        n0.write_batch([("warning", f"more{i}", b"") for i in range(40)])
        time.sleep(1.5)
        if "--control" not in sys.argv:
            team.kill("n0")
            team.start("n0", wait=False)
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(0, "all warnings have reached n2")
