#!/usr/bin/env python3
"""Two connected nodes disagree on a key for as long as one of them goes on deleting other keys of the type. No disk fails.

a writes a key, and c gets it. With only b in range, a writes some tiles and then the key again. d has a short contact with a, and is told to
skip the value that c has. Then c and d are together, and c writes and deletes a scratch key five times a second.

Expected: d gets c's value, as it does within seconds with `--control`, in which c only writes the scratch keys.
"""

import os
import sys
import threading
import time

import values_lab as lab

HZ = 5
team = lab.Team("abcd", broadcast="--unicast" not in sys.argv)
a, b, c, d = team.start()
KIND, KEY = "map.coarse", "route"
writer = a.client()
writer.write(KIND, KEY, b"version 0")
lab.need(lambda: all(node.value(KIND, KEY) for node in team.nodes), 20, "version 0 did not spread")

team.groups([a, b, c])
if not writer.wait_received(writer.write(KIND, KEY, b"version 1"), "c", timeout=20):
    lab.give_up("c did not get version 1")
team.groups([a, b])
for tile in range(30):
    writer.write(KIND, f"tile-{tile}", os.urandom(20_000))
writer.wait_replicated(writer.write(KIND, KEY, b"version 2"), timeout=60)
time.sleep(3)
team.allowance[a.index, d.index] = 150_000
team.groups([a, d])
lab.need(lambda: not team.allowance, 30, "a sent d nothing")


def churn():
    client = c.client()
    for i in range(10**9):
        client.write(KIND, f"scratch-{i}", b"x")
        if not lab.CONTROL:
            client.delete(KIND, f"scratch-{i}")
        if stop.wait(1 / HZ):
            return


stop = threading.Event()
threading.Thread(target=churn, daemon=True).start()
team.groups([a, b], [c, d])
began = time.monotonic()
agreed = lab.until(lambda: d.value(KIND, KEY) == c.value(KIND, KEY), 60, 0.5)
text = f"after {time.monotonic() - began:.0f} s together c has {c.value(KIND, KEY)}, and d {d.value(KIND, KEY)} with in_step={d.client().get(KIND, KEY).in_step}"
stop.set()
began = time.monotonic()
if not agreed and lab.until(lambda: d.value(KIND, KEY) == c.value(KIND, KEY), 20, 0.5):
    text += f"; they agree {time.monotonic() - began:.0f} s after the last deletion"
lab.verdict(bool(agreed), text)
