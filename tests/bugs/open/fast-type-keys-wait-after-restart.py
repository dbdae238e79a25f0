#!/usr/bin/env python3
"""docs/promises.md, of a burst on one key: "Other keys do not wait", if their type's `max_rate` is above 1,000.

a is killed while a batch of 9,000 values of one track waits for the clock. Expected: after the restart, a write of another track is
answered at once. `--control`: no restart.
"""

import threading
import time

import rille

import values_lab as lab

TRACK = '[[type]]\nname = "track"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "2s"\nmax_rate = 5000\nmax_bytes = 64\n'

a, b = lab.Team("ab", lab.TYPES + TRACK, rate_bps=20_000_000).start()


def burst() -> None:
    try:
        a.client().write_batch([("track", "hot", b"x")] * 9000)
    except rille.OutcomeUnknown:
        pass


threading.Thread(target=burst, daemon=True).start()
lab.need(lambda: a.value("track", "hot"), 5, "the burst is not saved")
if not lab.CONTROL:
    a.kill()
    a.start()
start = time.monotonic()
a.client().write("track", "other", b"x")
took = time.monotonic() - start
lab.verdict(took < 2, f"another key's write was answered after {took:.2f} s")
