"""A unicast team with link-local IPv6 addresses is silent for almost 10 s after its radios' interfaces are made anew.

That is what a reload of the driver, a replugged stick or a restarted `bat0` does. A node keeps its peer's last source address with the
old interface's index as its scope, and the kernel refuses every frame to that. It tries the listed address only after 10 s of silence.
Warnings that are written from a second after the link is back expire. With --control the addresses are fd00::1 and fd00::2.
"""

import time

import rille

import hosts_lab as hosts
import lab

addresses = [f"{'fd00' if lab.CONTROL else 'fe80'}::{number}" for number in (1, 2)]
pair = [hosts.Host(), hosts.Host()]


def plug() -> None:
    hosts.cable(pair[0], "radio", pair[1], "radio")
    for host, address in zip(pair, addresses):
        host.run(f"ip addr add {address}/64 dev radio nodad")


plug()
nodes = hosts.team(2, "--addresses", ",".join(addresses), "--interface", "radio")
writer, reader = (rille.Client(node.start(*host.enter).dir) for node, host in zip(nodes, pair))
lab.need(lambda: hosts.crosses(nodes[0], 2), 20, "the nodes did not meet")
missed = []
for _ in range(3):
    time.sleep(3)
    pair[0].run("ip link del radio")
    time.sleep(0.5)
    plug()
    time.sleep(2)
    warnings, arrived = reader.subscribe("warning", now=True), 0
    for number in range(20):
        writer.write("warning", f"{number}", b"stop")
        arrived += any(isinstance(event, rille.Record) for event in lab.drain(warnings, 0.25))
    missed.append(20 - arrived)
    lab.need(lambda: hosts.crosses(nodes[0], 2), 40, "the nodes did not meet again")
lab.verdict(
    sum(missed) <= 3, f"of 20 warnings from 2 s after each replug, these did not come in time: {missed}"
)
