#!/usr/bin/env python3
"""A reserve keeps poses going on a full disk (F4), and no accepted time-sensitive load stops other records (T3).

a is alone, and its budget of 4 MiB is full of owed findings. For 50 s it writes a pose at 10 Hz, and 200 sightings a second of
one byte, each under a new key. They are `latest`, time-sensitive, and live 20 s. Expected: no pose is refused.
`--control`: the sightings live 10 s, so they have no floors. `--same-keys`: they live 20 s and share 20 keys.
"""

import os
import sys
import time

import rille

import values_lab as lab

SIGHTING = f"""[[type]]
name = "sighting"
policy = "latest"
urgency = "time-sensitive"
expiry = "{10 if lab.CONTROL else 20}s"
max_rate = 1000
"""

a, b = lab.Team("ab", lab.TYPES + SIGHTING, top='disk_budget = "4 MiB"').start()
b.stop()
client = a.client()
try:
    while True:
        client.write("finding", "", os.urandom(20_000))
except rille.DiskFull:
    pass
start, refused, error = time.monotonic(), {"sighting": [], "pose": []}, None
for tick in range(500):
    time.sleep(max(0, start + tick / 10 - time.monotonic()))
    name = f"{0 if '--same-keys' in sys.argv else tick}/{'abcdefgh' * 4}"
    for batch in [("sighting", f"{name}/{n}", b"x") for n in range(20)], [("pose", "", b"p")]:
        try:
            client.write_batch(batch)
        except rille.DiskFull as refusal:
            refused[batch[0][0]].append(tick / 10)
            error = refusal
text = "; ".join(
    f"{len(at)} of 500 {kind} writes refused, from {min(at, default=None)} s" for kind, at in refused.items()
)
lab.verdict(not refused["pose"], f"{text}; last error: {error}")
