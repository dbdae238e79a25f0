"""Status gives a link's loss, and warns only of one that loses frames.

Three nodes on unicast, without loss. One is switched off, and another is given its address, as by DHCP.
It must not get the frames that are meant for the absent node, whose numbers it would take for those of its own link.

--control: it is given an address that nobody has had.
"""

import time

from radios_lab import CONTROL, Air, need, verdict, wait

air = Air("base", "rover", "absent")
air.add("wlan0")
base, rover, absent = air.init('[radio]\nrate_bps = 1_000_000\n[transport]\nkind = "unicast"\n')
for node in base, rover, absent:
    node.start()
need(wait(lambda: all(base.links().values()), 20), "the team does not meet")
absent.kill(), rover.kill()
absent.ip("address flush dev wlan0")
rover.ip("address flush dev wlan0")
rover.ip(f"address add 10.0.0.{9 if CONTROL else 3}/24 dev wlan0")
base.ip("neighbour flush all")
rover.start()
need(wait(lambda: base.links()["rover"] and not base.links()["absent"], 90), "the base misses the change")
loss = lambda: next(peer.loss for peer in rover.client.status().peers if peer.node == "base")
# Until the base has heard the rover there, it cannot know whose address that is.
is_calm, losses = wait(lambda: loss() < 0.1, 40), []
# These move the count of the rover's frames against that of the absent node's.
for _ in range(5 * bool(is_calm)):
    base.client.wait_received(base.write("finding", size=20_000), "rover", timeout=60)
    for _ in range(20):
        losses.append(loss())
        time.sleep(0.2)
worst = max(losses, default=loss())
verdict(worst < 0.3, f"the rover reports a loss of {worst:.0%} on a link without any")
