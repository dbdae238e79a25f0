#!/usr/bin/env python3
"""An absent observer holds up no pruning, so it needs no retiring (roles.md). A refusal for room says what takes the room (promises.md).

Three observers in turn each write a record of 2 MB, and are switched off when most of it has reached two voters with 8 MiB.
The voters hold nothing else. They should go on taking writes.
--control: the observers are retired.
"""

from relays_lab import CONTROL, Team, until, verdict

a, b, *observers = Team("voter:8 MiB", "voter:8 MiB", *["observer"] * 3, rate_bps=2_000_000).start()
assert a.client.claim("warm-up", timeout=30)
got = a.follow("tile")
for observer in observers:
    before = a.client.status().disk_used
    observer.put("tile", "large", 2_000_000)
    is_full = lambda: "mission-critical" in str(a.client.status().problems)
    assert until(lambda: a.client.status().disk_used > before + 1_700_000 or is_full(), 50, 0.02)
    observer.kill()
assert not until(lambda: got, 2)
for observer in observers if CONTROL else ():
    assert a.call("retire", observer.name, "--yes", "--force", "--timeout", "60s").returncode == 0
holds = until(lambda: a.call("put", "finding", "k", "v").returncode == 0, 120, 2)
verdict(holds, "a voter's write: " + a.text("put", "finding", "k", "v").strip())
