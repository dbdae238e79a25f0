"""A type for n0 and n2. The writer n2 is restored from a backup, and regains its record from n0. Eight seconds later n0 is restored,
and reaches n2 only through the carrier n1. It must get the record again. With --control n2 keeps its disk.
"""

import shutil
import signal
import subprocess
import sys
import time

import rille

import claims_lab
import lab

radio, home = claims_lab.Radio(), lab.FOLDER / "t"
subprocess.run(
    [lab.RILLE, "init", home, "--nodes", "n0,n1,n2", "--shim", radio.address, "--rate-bps", "1000000"],
    check=True,
    capture_output=True,
)
nodes = [lab.Node(home / f"n{i}") for i in range(3)]
for node in nodes:
    with (node.dir / "team.toml").open("a") as file:
        file.write(
            '[[type]]\nname = "cmd"\npolicy = "all"\nurgency = "mission-critical"\nto = ["n0", "n2"]\n'
        )
clients = [rille.Client(node.start().dir) for node in nodes]
keys = []


def command() -> None:
    keys.append(str(len(keys)))
    assert clients[2].wait_received(clients[2].write("cmd", keys[-1], b"go"), "n0", timeout=30)


def restore(i: int) -> None:
    nodes[i].kill()
    nodes[i].wipe()
    shutil.copytree(lab.FOLDER / f"backup-{i}", nodes[i].dir / "log")


def connect(order: list[int]) -> None:
    edges = [set(pair) for pair in zip(order, order[1:])]
    radio.linked = lambda a, b: {a, b} in edges


command()
time.sleep(1)
for i in (0, 2):
    nodes[i].process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(nodes[i].dir / "log", lab.FOLDER / f"backup-{i}")
    nodes[i].process.send_signal(signal.SIGCONT)
command()
nodes[2].kill() if "--control" in sys.argv else restore(2)
nodes[2].start()
command()
time.sleep(8)
given = lambda i: sorted(getattr(event, "key", "gap") for event in clients[i].subscribe("cmd", follow=False))
assert given(2) == given(0) == keys
restore(0)
connect([0, 1, 2])
nodes[0].start()
began = time.monotonic()
while given(0) != keys and time.monotonic() < began + 20:
    time.sleep(1)
has, took = given(0), time.monotonic() - began
statuses = [node.json("status") for node in nodes]
told = [
    (status["problems"], [peer["owed_bytes"]["mission_critical"] for peer in status["peers"]])
    for status in statuses
]
radio.heal()
time.sleep(8)
lab.verdict(
    has == keys,
    f"after {took:.0f} s n0 has {has} of {keys}; problems and debts {told}; 8 s after n0 meets n2 it has {given(0)}",
)
