"""An export keeps each stream's order.

A rover writes 300 findings over a link that loses a fifth of its frames. The lander, which has them all, is stopped
and exported as MCAP, and the file is read with the very lines of export.md. Expected: the keys 0 to 299 in order.
With --control the link loses nothing. With --clock it loses nothing either, but the lander restarts half-way with its
clock an hour back. Needs the package mcap.
"""
# Variants: --clock

import json
import random
import select
import socket
import subprocess
import sys
import threading
import time

import rille
from mcap.reader import make_reader

import lab

loss = 0 if {"--control", "--clock"} & set(sys.argv) else 0.2
lander, rover = nodes = lab.team(2)
text = (lander.dir / "team.toml").read_text()
real = [line.split('"')[1] for line in text.splitlines() if line.startswith("address")]
ends = [socket.socket(type=socket.SOCK_DGRAM) for _ in nodes]  # ends[i] is what node i takes for the other.
for index, node in enumerate(nodes):
    ends[index].bind(("127.0.0.1", 0))
    (node.dir / "team.toml").write_text(
        text.replace(f'"{real[1 - index]}"', f'"127.0.0.1:{ends[index].getsockname()[1]}"')
    )


def proxy() -> None:
    while True:
        for end in select.select(ends, [], [])[0]:
            other, frame = 1 - ends.index(end), end.recv(2000)
            if random.random() >= loss:
                ends[other].sendto(frame, ("127.0.0.1", int(real[other].split(":")[1])))


threading.Thread(target=proxy, daemon=True).start()
lander.start(), rover.start()
client = rille.Client(rover.dir)
for number in range(300):
    receipt = client.write("finding", str(number), random.randbytes(500))
    time.sleep(0.02)
    if number == 150 and "--clock" in sys.argv and "--control" not in sys.argv:
        client.wait_replicated(receipt)
        lander.kill()
        (library,) = __import__("glob").glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        lander.start("env", f"LD_PRELOAD={library}", "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1")
client.wait_replicated(receipt)
lander.kill()
path = lab.FOLDER / "shift.mcap"
subprocess.run([lab.RILLE, "export", lander.dir, "-o", path], check=True)
with open(path, "rb") as file:
    keys = [
        int(json.loads(message.data)["key"])
        for _, _, message in make_reader(file).iter_messages(topics=["/n1/finding"])
    ]
assert sorted(keys) == list(range(300))
back = [at for at in range(1, 300) if keys[at] < keys[at - 1]]
lab.verdict(
    not back,
    f"the stream steps back {len(back)} times"
    + (f", first at {keys[max(back[0] - 3, 0) : back[0] + 3]}" if back else ""),
)
