"""A teammate that is listed by name is found at its new address (guide/radios.md).

The guide's set-up for a cellular hub: `shared = false`, and only the base's name. The link is idle, and the rover is behind NAT. The base gets a
new address, and its name follows. The rover stays "linked" for 4.5 keepalives, and does not look the name up for that long.
The base's warnings are lost for 114 s.

--control: without `shared = false`.
"""

import time

import lab
from roaming_lab import Pair, internet

base, _, rover = internet(drops_foreign_sources=True, has_carrier_nat=True)
for host in base, rover:
    host.hosts.write_text("10.9.0.1 base.example\n")
pair = Pair(base, rover, "base.example,", is_shared=lab.CONTROL)
time.sleep(16)
base.run("ip addr flush dev eth0; ip addr add 10.9.0.7/24 dev eth0; ip route add default via 10.9.0.254")
for host in base, rover:
    host.hosts.write_text("10.9.0.7 base.example\n")
pair.demand_one_keepalive()
