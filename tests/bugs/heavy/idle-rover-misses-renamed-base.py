"""A teammate that is listed by name is found at its new address (guide/radios.md).

The guide's set-up for a cellular hub: `shared = false`, and only the base's name. The link is idle, and the rover is behind NAT. The base gets a
new address, and its name follows. The rover stays "linked" for 4.5 keepalives, and does not look the name up for that long.
The base's warnings are lost for 114 s.

--control: without `shared = false`.
"""

import struct
import threading
import time

import rille

import lab
from hosts_lab import Host, cable, team

base, net, router, rover = Host(), Host(), Host(), Host()
cable(base, "eth0", net, "base"), cable(rover, "lte0", net, "cell")
cable(router, "wan", net, "home"), cable(rover, "wlan0", router, "lan")
base.run("ip addr add 10.9.0.1/24 dev eth0; ip route add default via 10.9.0.254")
FORWARD = "echo 1 > /proc/sys/net/ipv4/ip_forward"
net.run(
    f"{FORWARD}; ip addr add 10.9.0.254/24 dev base; ip addr add 10.8.0.254/24 dev cell; ip addr add 10.7.0.254/24 dev home"
)
router.run(f"""{FORWARD}; ip addr add 10.7.0.1/24 dev wan; ip addr add 192.168.1.1/24 dev lan; ip route add default via 10.7.0.254
echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter
nft 'add table ip nat; add chain ip nat out {{ type nat hook postrouting priority 100; }}; add rule ip nat out oifname wan masquerade'""")
rover.run("ip addr add 10.8.0.2/24 dev lte0; ip route add default via 10.8.0.254 metric 700")
# The modem is behind the carrier's NAT, so nothing leads to its address from outside.
net.run("ip rule add iif home to 10.8.0.0/24 blackhole")
net.run(
    "nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }; add rule ip nat out iifname cell masquerade'"
)
for host in base, rover:
    host.hosts.write_text("10.9.0.1 base.example\n")

nodes = team(2, "--addresses", "base.example,")
for node, host in zip(nodes, (base, rover)):
    file = node.dir / "team.toml"
    if not lab.CONTROL:
        file.write_text(file.read_text().replace("mtu = 1500", "mtu = 1500\nshared = false"))
    node.start(*host.enter)
clients, delays = [rille.Client(node.dir) for node in nodes], [{}, {}]
lab.need(lambda: clients[0].status().peers[0].radios, 20, "the nodes do not meet")


def follow(me: int) -> None:
    for event in clients[me].subscribe("warning"):
        if isinstance(event, rille.Record) and event.id.origin != nodes[me].name:
            written = struct.unpack("d", event.payload)[0]
            delays[1 - me][written] = time.monotonic() - written


for me in 0, 1:
    threading.Thread(target=follow, args=(me,), daemon=True).start()
time.sleep(16)
base.run("ip addr flush dev eth0; ip addr add 10.9.0.7/24 dev eth0; ip route add default via 10.9.0.254")
for host in base, rover:
    host.hosts.write_text("10.9.0.7 base.example\n")
moved, written = time.monotonic(), []
while time.monotonic() < moved + 50:
    written.append(time.monotonic())
    clients[0].write("warning", "", struct.pack("d", written[-1]))
    time.sleep(0.5)
bad = [at - moved for at in written if delays[0].get(at, 9) > 0.5]
last = max(bad, default=0)
lab.verdict(
    last < 45,
    f"{len(bad)} of {len(written)} warnings in 50 s are not in time, the last {last:.0f} s after the change",
)
