"""Nodes follow a teammate that moves or is behind NAT (guide/radios.md). On an idle link, 0.8.0 took one keepalive of 25 s for that.

The guide's set-up for a cellular hub: `shared = false`, and only the base's address. The link is idle. The rover's modem fails, and its default
route goes over to Wi-Fi. Its keepalives still leave from the modem's address, so the router drops them. It stays "linked" for 4.5 keepalives,
and tries nothing else for that long. The base's warnings are lost for 114 s.

--control: the modem's address is removed at the change.
"""

import time

import lab
from roaming_lab import Pair, internet

base, net, rover = internet(drops_foreign_sources=True, has_carrier_nat=True)
rover.run("ip addr add 192.168.1.2/24 dev wlan0")
pair = Pair(base, rover, "10.9.0.1,", is_shared=False)
time.sleep(16)
rover.run("ip route add default via 192.168.1.1 metric 600" + "; ip addr flush dev lte0" * lab.CONTROL)
net.run("ip link set cell down")
pair.demand_one_keepalive()
