"""Robots may share a fallback address if the interface is named (guide/radios.md), and a warning arrives within 500 ms from a second after a start (P6).

Only the base's address is listed. Five rovers have the maker's 192.168.1.20 beside their own address, and the base has not.
0.8.0 let the host choose the source, which is the one in the base's subnet. Now a rover draws it at random, and keeps to it once it is answered.
So several rovers talk to the base from one address, take its ARP entry from each other, and are sighted at an address that each rover has itself.

--control: the rovers have no fallback address.
"""

import struct
import threading
import time

import rille

import lab
from hosts_lab import Host, switch, team

SIZE, ROUNDS, EACH = 6, 3, 12
hosts = [Host() for _ in range(SIZE)]
switch(hosts)
for number, host in enumerate(hosts):
    host.run(f"ip addr add 10.0.0.{number + 1}/24 dev radio")
    if number and not lab.CONTROL:
        host.run("ip addr add 192.168.1.20/24 dev radio")


def follow(client, name: str, delays: list) -> None:
    try:
        for event in client.subscribe("warning"):
            if isinstance(event, rille.Record) and event.id.origin != name:
                delays.append(time.monotonic() - struct.unpack("d", event.payload)[0])
    except rille.RilleError:
        pass


missed = []
for _ in range(ROUNDS):
    nodes, delays = team(SIZE, "--addresses", "10.0.0.1" + "," * (SIZE - 1)), []
    for node, host in zip(nodes, hosts):
        file = node.dir / "team.toml"
        file.write_text(
            file.read_text().replace('kind = "unicast"\n', 'kind = "unicast"\ninterface = "radio"\n')
        )
        node.start(*host.enter)
    clients = [rille.Client(node.dir) for node in nodes]
    for client, node in zip(clients, nodes):
        threading.Thread(target=follow, args=(client, node.name, delays), daemon=True).start()
    time.sleep(3)
    for _ in range(EACH):
        for client in clients:
            client.write("warning", "", struct.pack("d", time.monotonic()))
        time.sleep(1)
    missed.append(EACH * SIZE * (SIZE - 1) - sum(delay < 0.5 for delay in delays))
    for node in nodes:
        node.kill()
lab.verdict(
    sum(missed) <= 3,
    f"of {EACH * SIZE * (SIZE - 1)} deliveries from 3 to 15 s after each of three starts, {missed} are not in time",
)
