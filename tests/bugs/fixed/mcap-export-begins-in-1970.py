"""A lander has pruned its oldest images, as every node does in the end. Its export is read with the `mcap` package.

The file's first message must be from this run. With --control the lander has room for all.
"""

import os
import subprocess
import time

import rille
from mcap.reader import make_reader

import lab
from lab import CONTROL, FOLDER, need, verdict

began = time.time()
lander, rover = lab.team(2, rate_bps=50_000_000)
if not CONTROL:
    file = lander.dir / "team.toml"
    file.write_text(file.read_text().replace('# disk_budget = "20 GB"', 'disk_budget = "16 MiB"'))
lander.start()
client = rille.Client(rover.start().dir)
for number in range(80):
    client.wait_replicated(client.write("image", str(number), os.urandom(200_000)), timeout=60)
(FOLDER / "stick").mkdir()
subprocess.run([lab.RILLE, "export", lander.dir, "-o", FOLDER / "stick/shift.mcap"], check=True)
reader = make_reader(open(FOLDER / "stick/shift.mcap", "rb"))
summary, (_, _, first) = reader.get_summary().statistics, next(reader.iter_messages())
need(lambda: CONTROL or summary.message_count < 80, 0, "nothing was pruned")
start, end = summary.message_start_time / 1e9, summary.message_end_time / 1e9
verdict(
    start > began - 1,
    f"the file begins at {time.asctime(time.gmtime(start))} and lasts {end - start:.0f} s. Its first message: {first.data[:90]}",
)
