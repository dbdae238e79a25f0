"""A warning reaches an awake neighbour within 500 ms while their link is up (P6).

Model-written. As `absent-teammates-block-present-one`, but the switch
drops the frames between the two present nodes for 11 to 14 s, six times. Their addresses stay known. Warnings are written all the time.

--control: only two teammates are absent.
"""

import random
import time
from pathlib import Path

from tamper_lab import CONTROL, Air, background, default_team, need, now, verdict, wait

buffer = 2 * min(1 << 20, int(Path("/proc/sys/net/core/wmem_max").read_text()))
names = [f"n{place}" for place in range(4 if CONTROL else 2 + int(buffer / 42_000 * 2))]
last = names[-1]
air = Air("n0", last)
air.add("wlan0", shared=False)
a, b = default_team(
    air,
    *["--addresses", ",".join(f"10.0.0.{host}" for host in [1, *range(3, len(names) + 1), 2])],
    *["--roles", ",".join(f"{name}=member" for name in names[3:])],
    names=names,
    edit=lambda text: text.replace("mtu = 1500", "mtu = 1500\nshared = false"),
)
a.start()
warnings = b.start().watch("warning")
need(wait(lambda: a.links()[last], 90), "the nodes do not meet")
written = []


def drive(node) -> None:
    while True:
        node.offer("pose", node.name), time.sleep(0.1)


def warn() -> None:
    while True:
        written.append(now()), a.offer("warning"), time.sleep(0.1)


background(drive, a), background(drive, b), background(warn)
time.sleep(4)
waits, late, owed = [], 0, 0
for _ in range(5):
    air.set("wlan0", loss=1.0)
    time.sleep(random.uniform(11, 14))
    air.set("wlan0", loss=0.0)
    back = now()
    time.sleep(5)
    waits.append(round(min((got for *_, got, _ in warnings if got > back), default=back + 5) - back, 2))
    due = sum(back < at < back + 4 for at in written)
    owed += due
    late += due - sum(back < at < back + 4 and got - at < 0.5 for _, _, at, got, _ in warnings)
verdict(
    late <= 2,
    f"with {len(names) - 2} absent, the first warning after each outage took {waits} s; of {owed} written after those, {late} are late or lost",
)
