"""An expired record is never delivered (P5), if the kernel measures a suspend to within a second.

A warning of 2 s has been in a Python client for 0.5 s when the host is suspended for 1.9 s, which its kernel counts as 1 s.
No host is suspended here: the script sleeps, and sets back the clocks that it shows the client.
--control: the kernel measures the suspend exactly.
"""

import time

import rille

from lab import drain
from record_lab import CONTROL, kind, team, verdict

radio, (node, _) = team(2, [kind("warning", "all", "time-sensitive", expiry="2s")])
client = rille.Client(node.start().dir)
warnings = client.subscribe("warning")
drain(warnings, 0.2)
client.write("warning", "", b"steep")
written = time.perf_counter()
time.sleep(0.5 + 1.9)
missed, read = {time.CLOCK_MONOTONIC: 1.9, time.CLOCK_BOOTTIME: 0 if CONTROL else 0.9}, time.clock_gettime_ns
time.clock_gettime_ns = lambda clock: read(clock) - int(missed.get(clock, 0) * 1e9)
time.clock_gettime = lambda clock: time.clock_gettime_ns(clock) / 1e9
age = time.perf_counter() - written
given = [event for event in drain(warnings) if isinstance(event, rille.Record)]
verdict(not given, f"{len(given)} warnings of 2 s were delivered at an age of {age:.1f} s")
