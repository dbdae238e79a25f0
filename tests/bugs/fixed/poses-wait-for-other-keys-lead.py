#!/usr/bin/env python3
"""A busy key delays no other key's answers, for a writer that waits for each answer.

a writes poses, and a batch that has one map key 20,000 times. It is killed, and started again.
Expected: from a second after the start, a pose write is answered within 500 ms. `--control`: no batch.
"""

import contextlib
import threading
import time

import rille

import values_lab as lab

a, b = lab.Team("ab").start()


def batch():
    with contextlib.suppress(rille.Error):
        a.client().write_batch([("map.coarse", "k", b"x")] * 20000)


if not lab.CONTROL:
    threading.Thread(target=batch, daemon=True).start()
    lab.need(lambda: a.value("map.coarse", "k"), 10, "the batch was not saved")
client = a.client()
client.write("pose", "a", b"here")
a.kill()
a.start()
time.sleep(1)
called = time.monotonic()
client.write("pose", "a", b"there")
took = time.monotonic() - called
lab.verdict(took < 0.5, f"the pose write was answered after {took:.2f} s")
