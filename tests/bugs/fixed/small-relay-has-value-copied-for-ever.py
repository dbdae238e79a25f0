"""One `latest` value that is too large for a relay is copied for it again and again, until the voters' disks are full.

--control: the node with the small budget is an observer, for which no copies are made.
"""

import os
import time

import rille

import record_lab as lab

types = [lab.kind("tile", "latest", "key"), lab.kind("scan", "all", "key")]
roles = {2: "observer" if lab.CONTROL else "relay"}
radio, (a, b, puck) = lab.team(3, types, rate=20_000_000, roles=roles, top='disk_budget = "40 MiB"')
file = puck.dir / "team.toml"
file.write_text(file.read_text().replace('name = "n2"\n', 'name = "n2"\ndisk_budget = "4 MiB"\n'))
radio.groups([a.start(), b.start(), puck.start()])
writer = rille.Client(a.dir)
assert writer.wait_replicated(writer.write("tile", "other", b"small"), timeout=20)
time.sleep(3)
assert writer.wait_replicated(writer.write("tile", "map", os.urandom(5_000_000)), timeout=40)

refusal, end = None, time.monotonic() + 50
while not refusal and time.monotonic() < end:
    time.sleep(2)
    try:
        writer.write("scan", "k", b"tiny")
    except rille.DiskFull as error:
        refusal = error
air, used = radio.shared.sent_bytes // 10**6, [n.status()["disk_used"] // 10**6 for n in (a, b)]
lab.verdict(
    not refusal and air < 17,
    f"one value of 5 MB has taken {air} MB of air, and {used} MB of the voters' disks; a write: {refusal or 'saved'}",
)
