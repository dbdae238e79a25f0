"""Times a file beside plain records of the same bytes: python benchmark_files.py RILLE [options]

Two nodes talk over loopback at the declared rate. It needs four times the file's size in TMPDIR.
"""

import argparse
import filecmp
import os
import random
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import rille

RECORD_BYTES = 64 << 10


class Node:
    def __init__(self, program: Path, directory: Path) -> None:
        self.command = [str(program), "node", str(directory), "--log", "error"]
        self.client = rille.Client(directory, patience=60)
        self.process = subprocess.Popen(self.command)
        self.client.status()
        self.idle_mb = self.peak_mb = self.memory_mb()

    def memory_mb(self) -> float:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) / 1e3

    def kill(self) -> None:
        self.peak_mb = max(self.peak_mb, self.memory_mb())
        self.process.kill()
        self.process.wait()

    def restart(self) -> None:
        self.kill()
        self.process = subprocess.Popen(self.command)


def send_records(source: Path, origin: Node, recipient: Node, kills: int) -> None:
    with source.open("rb") as file:
        while data := file.read(RECORD_BYTES):
            receipt = origin.client.write("map.fine", "", data)
    origin.client.wait_replicated(receipt)


def send_file(source: Path, origin: Node, recipient: Node, kills: int) -> None:
    size, chance = origin.client.send_file("file", source).size, random.Random(1)
    for kill in range(2 * kills):
        while sum(file.bytes for file in recipient.client.transfers()) < size * (kill + 1) / (2 * kills + 1):
            time.sleep(chance.uniform(0, 0.5))
        [origin, recipient][kill % 2].restart()
    inbox = Path(tempfile.mkdtemp(dir=source.parent))
    recipient.client.receive_file("file", source.name, into=inbox)
    assert filecmp.cmp(source, inbox / source.name, shallow=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--rate-bps", default="100000000")
    parser.add_argument("--kills", type=int, default=0, help="of each node, while the file crosses")
    options = parser.parse_args()
    for send in [send_file] if options.kills else [send_records, send_file]:
        with tempfile.TemporaryDirectory() as root:
            source = Path(root, "source")
            with source.open("wb") as file:
                file.writelines(os.urandom(1_000_000) for _ in range(options.megabytes))
            with socket.socket(type=socket.SOCK_DGRAM) as one, socket.socket(type=socket.SOCK_DGRAM) as other:
                one.bind(("127.0.0.1", 0))
                other.bind(("127.0.0.1", 0))
                addresses = ",".join(f"127.0.0.1:{each.getsockname()[1]}" for each in (one, other))
            team = [root, "--nodes", "a,b", "--addresses", addresses, "--rate-bps", options.rate_bps]
            subprocess.run([options.program, "init", *team], check=True, stdout=subprocess.DEVNULL)
            origin, recipient = nodes = [Node(options.program, Path(root, name)) for name in "ab"]
            try:
                start = time.monotonic()
                send(source, origin, recipient, options.kills)
                rate = options.megabytes * 8 / (time.monotonic() - start)
            finally:
                for node in nodes:
                    node.kill()
            growth = " and ".join(f"{node.peak_mb - node.idle_mb:.0f}" for node in nodes)
            print(f"{send.__name__}: {rate:.2f} Mbit/s; the nodes grew by {growth} MB", flush=True)


if __name__ == "__main__":
    main()
