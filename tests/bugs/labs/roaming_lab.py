"""A base and a rover on the internet, and the delays of their warnings. Builds on `hosts_lab`."""

import struct
import threading
import time

import rille

import lab
from hosts_lab import Host, cable, team

_FORWARD = "echo 1 > /proc/sys/net/ipv4/ip_forward"
_MASQUERADE = "nft 'add table ip nat; add chain ip nat out {{ type nat hook postrouting priority 100; }}; add rule ip nat out {} masquerade'"


def internet(*, drops_foreign_sources: bool, has_carrier_nat: bool) -> tuple[Host, Host, Host]:
    """The base, the network and the rover. That is on its modem, and has yet to join the Wi-Fi of a NAT router."""
    base, net, router, rover = Host(), Host(), Host(), Host()
    cable(base, "eth0", net, "base"), cable(rover, "lte0", net, "cell")
    cable(router, "wan", net, "home"), cable(rover, "wlan0", router, "lan")
    base.run("ip addr add 10.9.0.1/24 dev eth0; ip route add default via 10.9.0.254")
    net.run(f"{_FORWARD}; ip addr add 10.9.0.254/24 dev base")
    net.run("ip addr add 10.8.0.254/24 dev cell; ip addr add 10.7.0.254/24 dev home")
    router.run(f"{_FORWARD}; ip addr add 10.7.0.1/24 dev wan; ip addr add 192.168.1.1/24 dev lan")
    router.run("ip route add default via 10.7.0.254")
    router.run(f"echo {int(drops_foreign_sources)} | tee /proc/sys/net/ipv4/conf/*/rp_filter")
    router.run(_MASQUERADE.format("oifname wan"))
    rover.run("ip addr add 10.8.0.2/24 dev lte0; ip route add default via 10.8.0.254 metric 700")
    if has_carrier_nat:
        # Nothing leads to the modem's address from outside.
        net.run("ip rule add iif home to 10.8.0.0/24 blackhole")
        net.run(_MASQUERADE.format("iifname cell"))
    return base, net, rover


class Pair:
    """The base is node 0, and the rover node 1. They have met."""

    def __init__(self, base: Host, rover: Host, addresses: str, *, is_shared: bool) -> None:
        self.nodes = team(2, "--addresses", addresses)
        for node, host in zip(self.nodes, (base, rover)):
            if not is_shared:
                file = node.dir / "team.toml"
                file.write_text(file.read_text().replace("mtu = 1500", "mtu = 1500\nshared = false"))
            node.start(*host.enter)
        self._clients = [rille.Client(node.dir) for node in self.nodes]
        self.written: list[list[float]] = [[], []]
        self.delays: list[dict[float, float]] = [{}, {}]
        """For each writer, those of its warnings that have come."""
        lab.need(lambda: self._clients[0].status().peers[0].radios, 20, "the nodes do not meet")
        for me in 0, 1:
            threading.Thread(target=self._follow, args=(me,), daemon=True).start()

    def _follow(self, me: int) -> None:
        for event in self._clients[me].subscribe("warning"):
            if isinstance(event, rille.Record) and event.id.origin != self.nodes[me].name:
                written = struct.unpack("d", event.payload)[0]
                self.delays[1 - me][written] = time.monotonic() - written

    def warn(self, *writers: int) -> None:
        for me in writers:
            self.written[me].append(time.monotonic())
            self._clients[me].write("warning", "", struct.pack("d", self.written[me][-1]))

    def late(self, since: float, *writers: int) -> list[float]:
        """How long after `since` each of their warnings was written that is not in time."""
        return [at - since for me in writers for at in self.written[me] if self.delays[me].get(at, 9) > 0.5]

    def describe(self, since: float) -> str:
        return "; ".join(
            f"of the {name}'s {len(self.written[me])} warnings {len(self.written[me]) - len(self.delays[me])} never come "
            f"and {len(self.late(since, me))} are not in time, the last {max(self.late(since, me), default=0):.1f} s after the change"
            for me, name in enumerate(("base", "rover"))
        )

    def demand_one_keepalive(self) -> None:
        """The verdict after a change on an idle link: the base writes for 50 s, and is in time after 45."""
        moved = time.monotonic()
        while time.monotonic() < moved + 50:
            self.warn(0)
            time.sleep(0.5)
        lab.verdict(max(self.late(moved, 0), default=0) < 45, self.describe(moved))
