"""Two nodes have a clean 1 Mbps radio, and a faster one (`shared = false`) that delivers 10% of its frames. Bulk then stands still.

With --control the faster one is dead. Needs the Python client.
"""

import os
import random
import socket
import subprocess
import threading
import time

import rille

import lab
from field_lab import CONTROL, type_table

FAINT = 0 if CONTROL else float(os.environ.get("FAINT", 0.1))
SIZE = 2


def radio(share: float) -> str:
    def carry() -> None:
        places = {}
        while True:
            data, source = air.recvfrom(2048)
            places[data[1]] = source
            for place, address in places.items():
                if data[11:] and place != data[1] and data[2] in (255, place) and random.random() < share:
                    air.sendto(data[11:], address)

    air = socket.socket(type=socket.SOCK_DGRAM)
    air.bind(("127.0.0.1", 0))
    threading.Thread(target=carry, daemon=True).start()
    return f'kind = "emulated"\nshim = "127.0.0.1:{air.getsockname()[1]}"\n'


text = "[radio]\nrate_bps = 1_000_000\n[transport]\n" + radio(1)
text += "[radios.dock]\nrate_bps = 10_000_000\nbroadcast = false\nshared = false\n" + radio(FAINT)
text += "".join(f'[[node]]\nname = "n{place}"\n' for place in range(SIZE)) + type_table("tile", "all", "key")
(lab.FOLDER / "team.toml").write_text(text)
subprocess.run(
    [lab.RILLE, "init", lab.FOLDER / "team", "--from", lab.FOLDER / "team.toml"],
    check=True,
    capture_output=True,
)
nodes = [lab.Node(lab.FOLDER / "team" / f"n{place}").start() for place in range(SIZE)]
clients = [rille.Client(node.dir) for node in nodes]
for client in (clients[0], clients[-1]):
    for _ in range(5):
        client.write_batch([("tile", "k", os.urandom(10_000)) for _ in range(100)])
counts = [0]
for _ in range(4):
    time.sleep(15)
    ends = ((clients[0], f"n{SIZE - 1}"), (clients[-1], "n0"))
    counts.append(
        sum(r.id.origin == other for client, other in ends for r in client.subscribe(["tile"], follow=False))
    )
steps = [10 * (after - before) for before, after in zip(counts, counts[1:])]
lab.verdict(min(steps) > 200, f"kB from end to end in each 15 s: {steps}")
