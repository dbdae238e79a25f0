"""Time-sensitive topics keep flowing through a step of the wall clock, and nothing expired is published.

A rover publishes best-effort warnings (expiry 2 s) twice a second. The wall clock of its bridge is set back by 10 s
(libfaketime; the monotonic clock is left alone). Expected: the teammate's subscriber goes on getting them, none older
than 2 s. With --control the clock is not stepped.
"""

import glob
import os
import time

from connectors_lab import CONTROL, DDS, lab, need, now, robots, verdict

lander, rover = robots(2, [{"name": "/warning", "type": "warning"}])
clock = lab.FOLDER / "clock"
clock.write_text("+0")
(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
faked = {
    "LD_PRELOAD": library,
    "FAKETIME_TIMESTAMP_FILE": str(clock),
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
lander.start_bridge(), rover.start_bridge(env=faked)
warning = rover.program().publisher("/warning", reliable=False, depth=5)
heard = lander.program().subscriber("/n1/warning", reliable=False)
need(lambda: warning.matched and heard.matched, "discovery")
need(lambda: warning.write(now()) or time.sleep(0.5) or len(heard.got) > 3, "warnings arrive")
if not CONTROL:
    clock.with_suffix(".new").write_text("-10")
    os.replace(clock.with_suffix(".new"), clock)
for _ in range(32):
    warning.write(now())
    time.sleep(0.5)
times = [time for time, _ in heard.got] + [now()]
silence = max(b - a for a, b in zip(times, times[1:]))
stale = [f"{time - float(text):.1f}" for time, text in heard.got if time - float(text) > 2.2]
print(rover.warnings(), end="")
verdict(
    silence < 3 and not stale,
    f"{DDS}: the longest silence was {silence:.1f} s; published after their 2 s expiry, at these ages: {stale}",
)
