"""An MCAP export plays a robot's track at the pace at which it was written.

The robot has no battery for its clock, and wakes an hour behind. Each boot writes 50 poses in 5 s. Readers go by log time.
It needs the Python package `mcap`.
--control: the clock is right.
"""

import subprocess
import sys
import time

import rille
from mcap.reader import make_reader

from lab import FOLDER, RILLE, started, team, verdict

rover, _ = team(2)
for offset in "0s", "0s" if "--control" in sys.argv else "-1h":
    started.append(
        node := subprocess.Popen([RILLE, "node", rover.dir, f"--clock-offset={offset}", "--log", "error"])
    )
    with rille.Client(rover.dir) as client:
        for number in range(50):
            client.write("pose", "n0", str(number).encode())
            time.sleep(0.1)
    node.terminate()
    node.wait()
subprocess.run([RILLE, "export", rover.dir, "-o", FOLDER / "shift.mcap"], check=True)
times = [
    message.log_time for _, _, message in make_reader((FOLDER / "shift.mcap").open("rb")).iter_messages()
]
if len(times) != 100:
    sys.exit(2)
first, second = times[49] - times[0], times[99] - times[50]
verdict(second > 4e9, f"the first boot's poses span {first:,} ns of log time, and the second's {second:,} ns")
