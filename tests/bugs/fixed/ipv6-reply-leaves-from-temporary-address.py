"""A rover behind a router never meets a lander whose IPv6 address is listed, if the lander also has a temporary address.

That is the default of Ubuntu's desktop (`use_tempaddr = 2`). The rover's router lets in only replies, as home and cellular ones do.
The lander answers from its temporary address, which the router takes for a stranger's. For IPv4 the node sends from its listed address.
With --control the lander has no temporary address. With --name the team has IPv4, the lander has two addresses, and the team file
gives the second by a host name. With --unnamed it gives that address itself, but names no interface. Needs `nft`.
"""
# Variants: --name, --unnamed

import sys

import hosts_lab as hosts
import lab

IS_IPV4 = "--name" in sys.argv or "--unnamed" in sys.argv
lander, router, rover = hosts.Host(), hosts.Host(), hosts.Host()
hosts.cable(lander, "wan", router, "outside")
hosts.cable(rover, "wan", router, "inside")
router.run(
    """echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
    ip addr add 2001:db8:1::1/64 dev outside; ip addr add 2001:db8:2::1/64 dev inside
    ip addr add 192.0.2.1/24 dev outside; ip addr add 10.0.0.1/24 dev inside
    nft 'add table inet f; add chain inet f f { type filter hook forward priority 0; }'
    nft 'add rule inet f f iifname outside ct state != established drop'"""
)
if IS_IPV4:
    rover.run("ip addr add 10.0.0.2/24 dev wan; ip route add default via 10.0.0.1")
    if not lab.CONTROL:
        lander.run("ip addr add 192.0.2.77/24 dev wan")
    lander.run("ip addr add 192.0.2.2/24 dev wan; ip route add default via 192.0.2.1")
    for host in (lander, rover):
        host.hosts.write_text("192.0.2.2 lander\n")
    listed = "lander" if "--name" in sys.argv else "192.0.2.2"
else:
    rover.run("ip addr add 2001:db8:2::2/64 dev wan; ip route add default via 2001:db8:2::1")
    lander.run(f"echo {0 if lab.CONTROL else 2} > /proc/sys/net/ipv6/conf/wan/use_tempaddr")
    lander.run("ip addr add 2001:db8:1::2/64 dev wan mngtmpaddr; ip route add default via 2001:db8:1::1")
    listed = "2001:db8:1::2"

interface = [] if "--unnamed" in sys.argv else ["--interface", "wan"]
nodes = hosts.team(2, "--addresses", f"{listed},", *interface)
nodes[0].start(*lander.enter), nodes[1].start(*rover.enter)
took = hosts.crosses(nodes[1], 40)
lab.verdict(
    took is not None,
    f"the rover's finding {'was not replicated in 40 s' if took is None else f'took {took} s'}. "
    f"Problems of the lander: {nodes[0].problems()}, of the rover: {nodes[1].problems()}",
)
