#!/usr/bin/env python3
"""A burst holds up no other key. Poses go on from 1 s after power returns.

A program writes 20,000 time-sensitive keys in batches, and n0 is killed and restarted. Expected: a pose, of another type, is answered within a second.
`--control`: no restart.
"""

import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team, now

urgent = dict(policy="latest", urgency="time-sensitive", expiry="2s")
team = Team(2, {"blip": dict(max_rate=20000, max_bytes=64, **urgent), "pose": urgent}, rate=20_000_000)


def burst(number):
    while True:
        try:
            return rille.Client(team.dir("n0")).write_batch(
                [("blip", f"{number}/{key}", b"") for key in range(1000)]
            )
        except rille.OverRate:
            time.sleep(0.1)
        except rille.Error:
            return


try:
    team.start("n0", "n1", wait=False)
    n0 = rille.Client(team.dir("n0"))
    time.sleep(3)
    for number in range(20):
        threading.Thread(target=burst, args=(number,), daemon=True).start()
        time.sleep(0.15)
    time.sleep(1)
    if "--control" not in sys.argv:
        team.kill("n0"), team.start("n0", wait=False)
    time.sleep(2)
    n0.status()
    start = now()
    n0.write("pose", "", b"here")
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(int(now() - start > 1), f"a pose was answered after {now() - start:.2f} s")
