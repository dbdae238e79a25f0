"""A team of `rille init` has no `rate_bps`, and measures its radio of 400 kbit/s.

Status must not say that "`rate_bps` says 1000 kbit/s", and advise to lower that on every node.
With --control the radio has 1 Mbit/s.
"""

import contextlib
import os
import re
import subprocess
import time

import rille

import lab
from lab import CONTROL, FOLDER, need, verdict

names, address = ["lander-a", "lander-b", *[f"rover-{n}" for n in range(1, 7)]], lab._free_addresses(1)
(FOLDER / "air.toml").write_text(
    f'name = "air"\nduration = "1h"\nradio = {{ rate_bps = {1_000_000 if CONTROL else 400_000} }}\n'
    + "".join(f'[[node]]\nname = "{name}"\n' for name in names)
    + '[[type]]\nname = "t"\npolicy = "all"\nurgency = "key"\n'
)
lab.started.append(
    subprocess.Popen(
        [lab.RILLE, "radio", FOLDER / "air.toml", "--listen", address, "--log", "error"],
        stdout=subprocess.DEVNULL,
    )
)
subprocess.run(
    [lab.RILLE, "init", FOLDER / "team", "--nodes", ",".join(names), "--shim", address],
    check=True,
    capture_output=True,
)
need(
    lambda: not re.search(r"(?m)^rate_bps", (FOLDER / "team/team.toml").read_text()),
    0,
    "the team file has a rate",
)
clients = [rille.Client(lab.Node(FOLDER / "team" / name).start().dir) for name in names]
for client in clients[2:]:
    client.write_batch([("map.fine", str(number), os.urandom(20_000)) for number in range(60)])
end = time.monotonic() + 30
while time.monotonic() < end:
    for client, name in zip(clients, names):
        if name.startswith("rover"):
            with contextlib.suppress(rille.OverRate):
                client.write("pose", name, os.urandom(56))
        for problem in client.status().problems:
            if "`rate_bps` says" in problem:
                verdict(False, f"{name}: {problem}")
    time.sleep(0.09)
verdict(True, "no status quotes `rate_bps`")
