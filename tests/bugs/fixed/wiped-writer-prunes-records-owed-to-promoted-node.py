#!/usr/bin/env python3
"""Nothing owed is dropped: pruning takes only what every teammate has acknowledged, and then writes are refused (promises.md).

A type's only recipient began as an observer, and was made a member with all present. Later the writer gets a new disk, and starts out of range.
On that disk it writes up to 8 MB of that type, with a budget of 8 MiB. Then all meet. The member should get every record that was saved.
--control: the recipient has been a member from the start. The writer gets a new disk all the same.
"""

import contextlib
import time

import rille

from relays_lab import CONTROL, Team, until, verdict

TYPE = '[[type]]\nname = "science"\npolicy = "all"\nurgency = "key"\nto = ["n2"]\n'
team = Team("voter:8 MiB", "voter", "member" if CONTROL else "observer", tables=TYPE)
writer, b, base = team.start()
assert writer.client.claim("warm-up", timeout=30)
assert writer.set_role(base, "member") == 0
time.sleep(6)
writer.stop()
writer.wipe()
team.groups([b, base])
writer.start()
got, saved = base.follow("science"), []
with contextlib.suppress(rille.DiskFull):
    for i in range(80):
        saved.append(writer.put("science", f"s{i}", 100_000, patience=15).key)
team.everybody()
until(lambda: saved[-1] in got or got and not writer.keys("science"), 120, 1)
nowhere = set(saved) - set(got) - set(writer.keys("science"))
verdict(
    set(saved) <= set(got),
    f"the member got {len(got) - got.count(None)} of {len(saved)} saved records; {len(nowhere)} are gone from the writer too",
)
