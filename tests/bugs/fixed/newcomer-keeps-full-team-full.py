#!/usr/bin/env python3
"""Full nodes that meet drain.

Three founders stand in a line, n0 - n1 - n2, with a `disk_budget` of 4 MiB. n0 writes 3 MB, so the start of its stream is pruned.
A member is added, and before it arrives n0 writes until it gets `DiskFull`, since all that is owed to the newcomer.
The newcomer then starts beside n2. Every link works, and nothing fails. Each founder must soon be able to write again.

--control: the newcomer starts beside n0.
--long: wait for up to 8 minutes instead of 150 s, to see when it ends.
"""

import random
import sys
import time

import record_lab as lab

radio, nodes = lab.team(3, [lab.kind("scan", "all", "key")], rate=8_000_000, top='disk_budget = "4 MiB"')
import rille


def write(client):
    try:
        return client.write("scan", "", random.randbytes(40_000))
    except rille.DiskFull as error:
        global refusal
        refusal = str(error)


radio.line(*nodes)
clients = [rille.Client(node.start().dir) for node in nodes]
for _ in range(75):
    assert clients[0].wait_received(lab.until(lambda: write(clients[0]), 40, 0.3), "n2", timeout=30)
done = nodes[0].call(
    "team", "change", "--add", "n3", "--role", "member", "--into", nodes[0].dir.parent, "--timeout", "30s"
)
assert done.returncode == 0, done.stderr
time.sleep(12)
while lab.until(lambda: write(clients[0]), 4, 0.5):
    pass
time.sleep(5)

newcomer = lab.Node(nodes[0].dir.parent / "n3", 3).start()
radio.line(*([newcomer, *nodes] if lab.CONTROL else [*nodes, newcomer]))
assert lab.until(lambda: any(peer["link"] == "up" for peer in newcomer.status()["peers"]), 20)
met = time.monotonic()
drained = lab.until(lambda: all(write(clients[0]) for _ in range(4)), 480 if "--long" in sys.argv else 150, 2)
seconds = time.monotonic() - met
if not drained:
    print("n0 says:", refusal)
    print(
        "nodes that refuse writes:",
        [node.name for node, client in zip(nodes, clients) if not all(write(client) for _ in range(4))],
    )
lab.verdict(
    bool(drained),
    f"{seconds:.0f} s after the whole team was connected, n0 {'writes again' if drained else 'still gets DiskFull'}",
)
