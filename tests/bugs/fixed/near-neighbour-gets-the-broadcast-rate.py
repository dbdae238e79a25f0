"""Three nodes multicast at 1 Mbps, and unicast between the rover and the lander runs at 50.

The lander must get ahead of the scout by more than broadcast carries in a minute. Its link then falls to
1 Mbps amid further bulk. No radio may hold so much that a warning would be late behind it.

With `--auto` the team file states no rate.
"""
# Variants: --auto

import os
import sys
import threading
import time

import rille

from air_lab import SLOW, Air, received
from lab import verdict

TEAM = """
node = [{ name = "rover" }, { name = "lander" }, { name = "scout" }]
type = [
  { name = "map", policy = "all", urgency = "key" },
  { name = "warning", policy = "all", urgency = "time-sensitive", expiry = "10s" },
]
transport = { kind = "multicast", interface = "wlan0" }
"""
RADIO = "" if "--auto" in sys.argv else "radio = { rate_bps = 1_000_000 }"
SIZE = 8_000_000


def listen() -> None:
    for event in rille.Client(scout.dir).subscribe(["warning"]):
        if isinstance(event, rille.Record):
            delays.append(time.monotonic() - float(event.payload))


def warn(times: int) -> None:
    for _ in range(times):
        client.write("warning", "k", str(time.monotonic()).encode())
        time.sleep(0.1)


air = Air(3)
air.speeds[frozenset((1, 2))] = (50e6, 0.00015)
rover, lander, scout = air.start(TEAM + RADIO, "rover", "lander", "scout")
delays: list[float] = []
threading.Thread(target=listen, daemon=True).start()
client = rille.Client(rover.dir)
for _ in range(40):
    client.write("map", "k", os.urandom(1_000_000))

start = time.monotonic()
while (crossed := received(lander) - received(scout)) < SIZE and time.monotonic() < start + 120:
    warn(5)
taken = time.monotonic() - start
air.speeds.clear()
air.most_queued_bytes, before = 0, len(delays)
warn(30)
wait = air.most_queued_bytes * 8 / SLOW[0]
verdict(
    crossed >= SIZE and wait < 0.25 and len(delays) > before,
    f"{crossed} bytes crossed in {taken:.1f} s. After the fall a radio held {wait:.3f} s of frames."
    f" The slowest of {len(delays)} warnings took {max(delays, default=0):.3f} s",
)
