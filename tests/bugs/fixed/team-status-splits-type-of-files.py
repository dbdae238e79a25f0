"""`status --team` gives what waits of up to six bulk types, within 5%.

A rover owes records of four types, and three files of different sizes. The type `file` is listed three times, each with a part of its
bytes, and one of the five types is left out.
--control: the files have one size.
"""

import os
import time

from files_lab import CONTROL, Team, made, verdict

rover = Team("rover", "lander").nodes[0].start()
for kind in ("finding", "map.coarse", "map.medium", "map.fine"):
    assert rover.call("put", kind, "k", data=os.urandom(20_000)).returncode == 0
sizes = [1_000_000] * 3 if CONTROL else [60_000, 2_000_000, 3_000_000]
for number, size in enumerate(sizes):
    assert rover.call("send", "file", made(f"scan-{number}", os.urandom(size))).returncode == 0
time.sleep(4)
waiting = rover.json("status", "--team", "--wait", "1s")["nodes"][0]["waiting"]
by_type = {it["type"]: it["bytes"] for it in waiting if it["type"] != "rille.files"}
verdict(len(by_type) == 5 and abs(by_type["file"] / sum(sizes) - 1) < 0.05, str(waiting))
