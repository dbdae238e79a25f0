"""Writes are refused only when the air is short (promises.md, "Too many time-sensitive records"), and the default rate is measured (guide/radios.md).

Model-written. The defaults of `rille init`. Two rovers have been far off, on a link of 50 kbps. One of them is then alone for a while, and comes back
to six others, which write poses at 10 Hz and a warning a second on a sound channel of 1 Mbps. At its first frame they all take its old rate for theirs.
For seconds their poses and warnings get `OverRate` on an idle channel, and their bulk stands still.

--control: the rover restarts before it comes back, and so has forgotten that rate.
"""

import os
import time

import rille

from tamper_lab import CONTROL, Air, background, default_team, need, now, verdict, wait

air = Air(*"abcdef", "rover", "mate")
air.add("wlan0", rate=50e3)
*team, rover, mate = default_team(air, "--interface", "wlan0")
rates = lambda node: [link.rate_bps for peer in node.client.status().peers for link in peer.radios]
air.set("wlan0", ["rover", "mate"], list("abcdef"), up=False)
rover.start(), mate.start()
rover.client.write("image", "", os.urandom(50_000))
need(wait(lambda: 0 < max(rates(rover), default=0) < 60e3, 90), "the pair has not measured its link")
time.sleep(3)
mate.kill()
if CONTROL:
    rover.kill(), rover.start()

air.ask("tune", "wlan0", rate=1e6)
air.set("wlan0", loss=0.1)
writes = []


def drive(node, kind: str, size: int, gap: float) -> None:
    while True:
        begun = now()
        try:
            node.write(kind, node.name, size)
            writes.append((begun, None))
        except rille.OverRate:
            writes.append((begun, kind))
        time.sleep(max(0, begun + gap - now()))


for node in team:
    background(drive, node.start(), "pose", 56, 0.1), background(drive, node, "warning", 1000, 1)
    time.sleep(0.17)
warnings = team[0].watch("warning")
for _ in range(30):
    team[1].client.write("image", "", os.urandom(100_000))
time.sleep(10)
need(
    not any(kind for at, kind in writes if at > now() - 5) and min(rates(team[0])) > 700e3,
    "the team is not well by itself",
)

met, least = now(), 1e9
air.set("wlan0", up=True)
while now() < met + 20:
    least = min(least, *rates(team[0]))
    time.sleep(0.2)
refused = [(at - met, kind) for at, kind in writes if at > met and kind]
poses = sum(kind == "pose" for _, kind in refused)
late = sum(delivered - written > 0.5 for _, _, written, delivered, _ in warnings if written > met)
verdict(
    not refused,
    f"after the rover is back, the six go by {least / 1000:.0f} kbps on a channel of 1000; they refuse {poses} poses and {len(refused) - poses} warnings "
    f"over {max(refused, default=[0])[0]:.1f} s, and {late} warnings reach one of them late",
)
