"""Two nodes each write 2 MB of values into budgets of 4 MiB while apart, and meet. Each then deletes the own keys that the other has taken.

Both must drop them. --control: they write half as much, so neither fills. --long: wait 90 s.
"""

import os
import sys
import time

import rille

import record_lab as lab

types = [lab.kind("tile", "latest", "mission-critical")]
radio, nodes = lab.team(2, types, rate=20_000_000, top='disk_budget = "4 MiB"')
radio.groups([node.start() for node in nodes])
time.sleep(3)
radio.groups()
clients = {node.name: rille.Client(node.dir) for node in nodes}
for name, client in clients.items():
    for i in range(5 if lab.CONTROL else 10):
        client.write("tile", f"{name}/{i}", os.urandom(200_000))
radio.groups(nodes)
time.sleep(10)


def keys(node):
    with rille.Client(node.dir) as client:
        return {record.key for record in client.scan("tile")}


deleted = {key for node in nodes for key in keys(node) if not key.startswith(node.name)}
assert deleted
for key in deleted:
    clients[key.split("/")[0]].delete("tile", key)
holds = lab.until(
    lambda: not any(keys(node) & deleted for node in nodes), 90 if "--long" in sys.argv else 30, 1
)
left = [(len(keys(node) & deleted), clients[node.name].get("tile", "").in_step) for node in nodes]
lab.verdict(holds, f"of {len(deleted)} deleted keys, each node still gives (so many, in_step): {left}")
