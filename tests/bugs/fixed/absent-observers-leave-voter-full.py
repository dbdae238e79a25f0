#!/usr/bin/env python3
"""An absent observer holds up no pruning, so it needs no retiring (roles.md). A refusal for room says what takes the room (promises.md).

Three observers in turn each write a record of 2 MB, and are switched off when most of it has reached one of two voters with 8 MiB.
The voters hold nothing else. They should go on taking writes.
--control: the observers are retired.
"""

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter:8 MiB", "voter:8 MiB", *["observer"] * 3, rate_bps=2_000_000)
a, b, *observers = team.start()
assert a.client.claim("warm-up", timeout=30)
# The bytes that a has yet to hear of each observer. Nobody else hears them, so no record can become whole.
left = {observer.place: 1_850_000 for observer in observers}


def is_heard(sender: int, listener: int) -> bool:
    if sender in left and listener == a.place:
        left[sender] -= team.radio.frame_bytes
        return left[sender] > 0
    return sender not in left


team.radio.linked = is_heard
got = a.follow("tile")
for observer in observers:
    observer.put("tile", "large", 2_000_000)
    is_full = lambda: "mission-critical" in str(a.client.status().problems)
    assert until(lambda: left[observer.place] <= 0 or is_full(), 50, 0.02)
    observer.kill()
assert not until(lambda: got, 2)
for observer in observers if CONTROL else ():
    assert a.call("retire", observer.name, "--yes", "--force", "--timeout", "60s").returncode == 0
holds = until(
    lambda: all(a.call("put", kind, "k", "v").returncode == 0 for kind in ("finding", "tile")), 120, 2
)
verdict(holds, "a voter's write: " + a.text("put", "tile", "k", "v").strip())
