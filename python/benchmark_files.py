"""Times a file beside plain records of the same bytes: python benchmark_files.py RILLE [options]

Two nodes talk over loopback at the declared rate. It needs four times the file's size in TMPDIR.
With --waiting it shows what each of many small files costs, which must not grow with their number.
"""

import argparse
import filecmp
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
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

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def kill(self) -> None:
        if self.process.poll() is None:
            self.peak_mb = max(self.peak_mb, self.memory_mb())
        self.process.kill()
        self.process.wait()

    def restart(self) -> None:
        self.kill()
        self.process = subprocess.Popen(self.command)


def send_records(source: Path, origin: Node, recipient: Node, kills: int) -> None:
    with source.open("rb") as file:
        while data := file.read(RECORD_BYTES):
            receipt = origin.client.write("image", "", data)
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


@contextmanager
def pair(program: Path, rate_bps: str) -> Iterator[tuple[Path, Node, Node]]:
    """A scratch folder, and two running nodes."""
    with tempfile.TemporaryDirectory() as root:
        with socket.socket(type=socket.SOCK_DGRAM) as one, socket.socket(type=socket.SOCK_DGRAM) as other:
            one.bind(("127.0.0.1", 0))
            other.bind(("127.0.0.1", 0))
            addresses = ",".join(f"127.0.0.1:{each.getsockname()[1]}" for each in (one, other))
        team = [root, "--nodes", "a,b", "--addresses", addresses, "--rate-bps", rate_bps]
        subprocess.run([program, "init", *team], check=True, stdout=subprocess.DEVNULL)
        origin, recipient = (Node(program, Path(root, name)) for name in "ab")
        try:
            yield Path(root), origin, recipient
        finally:
            origin.kill()
            recipient.kill()


def time_waiting_files(count: int, root: Path, origin: Node, recipient: Node) -> str:
    """They are sent while the recipient is off. It is stopped once more as they come."""
    recipient.kill()
    for number in range(count):
        (root / "source").write_bytes(os.urandom(3000))
        origin.client.send_file("file", root / "source", name=f"{number}.jpg")
    queued, start = origin.cpu_seconds(), time.monotonic()
    recipient.restart()
    while len(list((root / "b/files").glob("*"))) < count:
        time.sleep(0.1)
    taken, signalled = recipient.cpu_seconds(), time.monotonic()
    recipient.process.terminate()
    recipient.process.wait()
    stop = time.monotonic() - signalled
    recipient.process = subprocess.Popen(recipient.command)
    while any((root / "a/files").glob("*.state")):
        time.sleep(0.5)
    took = time.monotonic() - start
    costs = [queued, origin.cpu_seconds() - queued, taken + recipient.cpu_seconds()]
    assert [file.state for file in recipient.client.transfers()] == [rille.Transfer.STATE_WHOLE] * count
    queue, send, receive = (f"{1000 * cost / count:.1f} ms" for cost in costs)
    return f"CPU each: {queue} to queue, {send} to send, {receive} to take; {took:.0f} s; stop {stop:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--rate-bps", default="100000000")
    parser.add_argument("--kills", type=int, default=0, help="of each node, while the file crosses")
    parser.add_argument("--waiting", type=int, nargs="+", default=[], help="numbers of files of 3 kB")
    options = parser.parse_args()
    for count in options.waiting:
        with pair(options.program, options.rate_bps) as team:
            print(f"{count} files: {time_waiting_files(count, *team)}", flush=True)
    for send in [] if options.waiting else [send_file] if options.kills else [send_records, send_file]:
        with pair(options.program, options.rate_bps) as (root, origin, recipient):
            with (root / "source").open("wb") as file:
                file.writelines(os.urandom(1_000_000) for _ in range(options.megabytes))
            start = time.monotonic()
            send(root / "source", origin, recipient, options.kills)
            rate = options.megabytes * 8 / (time.monotonic() - start)
        growth = " and ".join(f"{node.peak_mb - node.idle_mb:.0f}" for node in (origin, recipient))
        print(f"{send.__name__}: {rate:.2f} Mbit/s; the nodes grew by {growth} MB", flush=True)


if __name__ == "__main__":
    main()
