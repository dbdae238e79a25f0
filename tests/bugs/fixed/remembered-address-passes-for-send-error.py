"""Status names only problems that an operator can mend. Model-written.

The base last heard the rover on a network that it has since left. After its next start it seeks the rover there too, which the host refuses.
That is no problem. A listed address without a route still is one. --control: the base stays on that network.
"""

from radios_lab import CONTROL, Air, need, verdict, wait

air = Air("base", "rover")
air.add("wlan0")
base, rover = air.init('[radio]\nrate_bps = 1_000_000\n[transport]\nkind = "unicast"\n')
base.ip("address add 10.7.0.1/24 dev wlan0")
rover.ip("address flush dev wlan0")
rover.ip("address add 10.7.0.2/24 dev wlan0")
rover.ip("route add 10.0.0.0/24 dev wlan0")
base.start(), rover.start()
need(wait(lambda: base.links()["rover"], 60), "the team does not meet")
need(base.client.wait_replicated(base.write("finding"), timeout=60), "no record crosses")
rover.kill(), base.process.terminate(), base.process.wait()
CONTROL or base.ip("address del 10.7.0.1/24 dev wlan0")
base.start()


def refused(address: str) -> list[str]:
    base.offer("warning")
    return [it for it in base.client.status().problems if f"Cannot send to {address}" in it]


if wait(lambda: refused("10.7.0.2"), 8, 0.25):
    verdict(False, f"status says {refused('10.7.0.2')}")
base.ip("address flush dev wlan0")
verdict(
    bool(wait(lambda: refused("10.0.0.2"), 60, 0.25)), f"without any route: {base.client.status().problems}"
)
