"""Five rovers call `work` of docs/guide/rover.md "in a loop", as the guide says, while a sleeper holds the sites that are left.

The team has nothing to say, so it must not take a twentieth of its 1 Mbit/s. With --control each loop pauses for 5 s.
"""

import re
import subprocess
import threading
import time
from pathlib import Path

import rille

import lab
from lab import CONTROL, FOLDER, need, verdict
from shim import Channel

guide = {}
for code in re.findall(
    r"```python\n(.*?)```", (Path(lab.__file__).parents[3] / "docs/guide/rover.md").read_text(), re.S
):
    exec(code, guide)

radio, names = (
    Channel(1_000_000, queue_frames=64),
    ["lander-a", "lander-b", *[f"rover-{n}" for n in range(1, 7)]],
)
words = ["init", FOLDER / "team", "--nodes", ",".join(names), "--shim", radio.address]
subprocess.run([lab.RILLE, *words], check=True, capture_output=True)
radio.groups(range(8), percent=90)
nodes = [lab.Node(FOLDER / "team" / name).start() for name in names]
clients, sites, calls = [rille.Client(node.dir) for node in nodes], ["site-1", "site-2", "site-3"], []
for site in sites:
    need(lambda: clients[7].claim(site, timeout=60), 0, "the sleeper got no task")
nodes[7].kill()


def rove(client: rille.Client) -> None:
    while True:
        calls.append(guide["work"](client, sites, None))
        time.sleep(5 if CONTROL else 0)


for client in clients[2:7]:
    threading.Thread(target=rove, args=(client,), daemon=True).start()
time.sleep(4)
sent, called = radio.shared.sent_bytes, len(calls)
time.sleep(10)
kbps = (radio.shared.sent_bytes - sent) * 8 / 10_000
need(lambda: len(calls) > called, 90, "the rovers have stopped")
verdict(kbps < 50, f"{len(calls) - called} calls in 10 s took {kbps:.0f} kbit/s, without the frames' headers")
