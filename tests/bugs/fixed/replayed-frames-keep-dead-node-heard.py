"""Replayed frames are rejected (wire/format.md), a node that stops is named within 10 s (operating/team-view.md), and a dead one can be retired (operating/recovery.md).

Model-written. The defaults of `rille init`. `c` restarts, and later dies. A proxy then repeats two frames a second of its first boot. Status says that `c` was heard a
moment ago, counts no frame as replayed, and calls it `one-way` in place of `out of reach`. `rille retire` refuses, since `c` is "heard".

--control: the frames are of its last boot.
"""

import json
import time

from tamper_lab import CONTROL, Air, default_team, need, verdict, wait

air = Air("a", "b", "c", "d")
air.add("wlan0")
a, b, c, d = [node.start() for node in default_team(air, "--interface", "wlan0")]
frames = lambda: [frame for frame in air.ask("record", "wlan0") if frame[11] == 3]
need(wait(lambda: all(a.links().values()), 90), "the nodes do not meet")
time.sleep(3)
c.kill()
first = frames()
c.start()
time.sleep(3)
c.kill()
old = frames()[len(first) + 3 : -3] if CONTROL else first
air.ask("play", "wlan0", "a", (old * 50)[:200], 0.5)

time.sleep(40)
state = [
    line for line in a.call("status", "--team", "--wait", "3s").stdout.splitlines() if line.startswith("c ")
]
replayed = json.loads(a.call("status", "--json").stdout)["counters"]["frames_replayed"]
retired = a.call("retire", "c", "--yes", "--timeout", "30s")
verdict(
    "out of reach" in state[0] and retired.returncode == 0,
    f"40 s after c died: {' '.join(state[0].split())!r}; {replayed} frames counted as replayed; retire exits with {retired.returncode}: {(retired.stdout + retired.stderr).strip()}",
)
