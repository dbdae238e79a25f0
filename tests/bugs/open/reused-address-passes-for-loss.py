"""Status gives a link's loss, and warns only of one that loses frames.

Three nodes on unicast, without loss. One is switched off, and another is given its address, as by DHCP.
That one now also gets the frames that are meant for the absent node, and takes their numbers for those of its own link.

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
absent.kill()
absent.ip("address flush dev wlan0")
rover.ip("address flush dev wlan0")
rover.ip(f"address add 10.0.0.{9 if CONTROL else 3}/24 dev wlan0")
base.ip("neighbour flush all")
time.sleep(25)
need(rover.links()["base"], "the rover does not hear the base")
warnings = [it for it in rover.client.status().problems if 'link to "base" loses' in it]
verdict(not warnings, f"the rover's warnings about a link without loss: {warnings}")
