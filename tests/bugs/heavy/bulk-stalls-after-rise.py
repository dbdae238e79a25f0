"""Records arrive once links allow, and no node is starved.

Model-written. Four nodes with backlogs share a broadcast radio of 500 kbit/s on "auto". After 12 s it has 3 Mbit/s.
Once that is noticed, some listener gets a record of some writer only about every 6 s, while others get 20 times as many.
--steady: the radio has 3 Mbit/s from the start. --control: the same, and that rate is declared.
"""

import sys
import time

from tamper_lab import CONTROL, Air, background, default_team, need, verdict, wait

air = Air("a", "b", "c", "d")
air.add("wlan0", rate=3e6 if CONTROL or "--steady" in sys.argv else 5e5)
air.set("wlan0", jitter=0.001, loss=0.03)
nodes = [
    node.start() for node in default_team(air, "--interface", "wlan0", *["--rate-bps", "3000000"] * CONTROL)
]
images = {node.name: node.watch("image") for node in nodes}
need(wait(lambda: all(nodes[0].links().values()), 60), "the nodes do not meet")
for node in nodes[1:]:
    for _ in range(500):
        node.write("image", "", 20_000)


def drive(node) -> None:
    while True:
        node.offer("pose")
        time.sleep(0.2)


for node in nodes:
    background(drive, node)
time.sleep(12)
air.ask("tune", "wlan0", rate=3e6)
risen = time.monotonic()
time.sleep(60)
fewest = min(
    (
        sum(origin == writer and 0 <= at - risen - start < 20 for origin, _, _, at, _ in got),
        start,
        writer,
        listener,
    )
    for listener, got in images.items()
    for writer in set("bcd") - {listener}
    for start in range(41)
)
# Before the rise, each stream has about 16 in that time.
verdict(fewest[0] >= 8, "{} records arrive in the 20 s from {} s after the rise, of {} at {}".format(*fewest))
