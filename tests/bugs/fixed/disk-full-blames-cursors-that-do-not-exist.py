"""A rover with a budget of 16 MiB writes images just after it has woken. It has never had a cursor or a subscriber.

If a write is refused, the error must not tell the operator to delete named cursors.
With --control the rover begins to write 12 s after it has woken.
"""

import os
import time

import rille

import lab
from lab import CONTROL, need, verdict

lander, rover = lab.team(2, rate_bps=50_000_000)
file = rover.dir / "team.toml"
file.write_text(file.read_text().replace('# disk_budget = "20 GB"', 'disk_budget = "16 MiB"'))
lander.start()
rover.start().kill()
client = rille.Client(rover.start().dir)
time.sleep(12 if CONTROL else 0)
for number in range(100):
    try:
        receipt = client.write("image", str(number), os.urandom(200_000))
    except rille.DiskFull as error:
        need(lambda: not rover.json("status")["cursors"], 0, "the rover has a cursor")
        verdict(
            "delete named cursors" not in str(error),
            f"status lists no cursor, and write {number} says: {error}",
        )
    client.wait_replicated(receipt, timeout=30)
    time.sleep(0.05)
verdict(True, "no write was refused")
