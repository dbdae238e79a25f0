"""A team of real nodes whose links can be cut one by one. The binary is $RILLE. Everything goes at exit.

The nodes use the unicast transport, and each reaches its teammates through a UDP relay on loopback.
With `broadcast=True` they use the emulated transport, and the relay plays the radio.
"""

import os
import random
import selectors
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import rille

import lab
from lab import CONTROL, FOLDER, RILLE, drain, give_up, started, verdict  # noqa: F401
from shim import Radio

TYPES = """
[[type]]
name = "pose"
policy = "latest"
urgency = "time-sensitive"
expiry = "2s"
[[type]]
name = "finding"
policy = "all"
urgency = "mission-critical"
[[type]]
name = "map.coarse"
policy = "latest"
urgency = "key"
[[type]]
name = "map.fine"
policy = "all"
urgency = "key"
[[type]]
name = "diagnostics"
policy = "none"
urgency = "key"
"""


def until(test, seconds: float, step: float = 0.05):
    """The first true result of `test` within `seconds`, or None. A node that is catching up counts as no result."""
    end = time.monotonic() + seconds
    while True:
        try:
            if result := test():
                return result
        except rille.CatchingUp:
            pass
        if time.monotonic() > end:
            return None
        time.sleep(step)


def need(test, seconds: float, what: str):
    return until(test, seconds) or give_up(what)


def _udp() -> socket.socket:
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.bind(("127.0.0.1", 0))
    return sock


class Node(lab.Node):
    def __init__(self, team: "Team", index: int, name: str) -> None:
        super().__init__(team.home / name)
        self.team, self.index = team, index
        # The seconds by which its wall clock is ahead from its next start on. That takes faketime.
        self.clock = 0

    def start(self) -> "Node":
        env = os.environ | (lab.skewed(self.clock) if self.clock else {})
        self.process = subprocess.Popen(
            [RILLE, "node", self.dir], env=env, stderr=open(f"{self.dir}.log", "a")
        )
        started.append(self.process)
        if self.call("status", "--patience", "15s").returncode not in (0, 3):
            give_up(f"{self.name} did not start: " + Path(f"{self.dir}.log").read_text()[-500:])
        return self

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self.process = None

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()
        self.process = None

    def client(self, **options) -> rille.Client:
        return rille.Client(self.dir, **options)

    def value(self, kind: str, key: str) -> bytes | None:
        """What a new client reads."""
        with self.client() as client:
            record = client.get(kind, key).record
        return record and record.payload


class Team:
    """Its nodes are not started, and all links are up."""

    def __init__(
        self, names, types: str = TYPES, top: str = "", rate_bps: int = 1_000_000, broadcast: bool = False
    ):
        self.names, self.types, self.top, self.rate_bps, self.broadcast = (
            list(names),
            types,
            top,
            rate_bps,
            broadcast,
        )
        self.home = Path(tempfile.mkdtemp(dir=FOLDER)) / "team"
        self.nodes = [Node(self, index, name) for index, name in enumerate(self.names)]
        size = len(self.nodes)
        self.links = {(i, j) for i in range(size) for j in range(size) if i != j}
        self.loss, self.passed = 0.0, {pair: 0 for pair in self.links}
        # For each pair, the bytes after which its link goes down in both directions.
        self.allowance: dict[tuple[int, int], int] = {}
        # A loss rate for single pairs, in place of `loss`.
        self.losses: dict[tuple[int, int], float] = {}
        self.selector = selectors.DefaultSelector()
        if broadcast:
            self.radio = Radio()
            self.radio.linked = lambda *pair: self._passes(pair, self.radio.frame_bytes)
        else:
            self.relays = {pair: _udp() for pair in self.links}
            for pair, sock in self.relays.items():
                self.selector.register(sock, selectors.EVENT_READ, pair)
            probes = [_udp() for _ in self.nodes]
            self.addresses = {index: probe.getsockname() for index, probe in enumerate(probes)}
            [probe.close() for probe in probes]
        first = self.home.parent / "first.toml"
        first.write_text(self._file(0))
        subprocess.run([RILLE, "init", self.home, "--from", first], check=True, capture_output=True)
        self.write_files()
        threading.Thread(target=self._relay, daemon=True).start()

    def _file(self, me: int) -> str:
        text = f'name = "team"\n{self.top}\n[radio]\nrate_bps = {self.rate_bps}\n'
        if self.broadcast:
            text += f'broadcast = true\n[transport]\nkind = "emulated"\nshim = "{self.radio.address}"\n'
        else:
            text += '[transport]\nkind = "unicast"\n'
        for index, name in enumerate(self.names):
            text += f'[[node]]\nname = "{name}"\n'
            if not self.broadcast:
                port = (self.addresses[me] if index == me else self.relays[me, index].getsockname())[1]
                text += f'address = "127.0.0.1:{port}"\n'
        return text + self.types

    def write_files(self) -> None:
        for node in self.nodes:
            (node.dir / "team.toml").write_text(self._file(node.index))

    def start(self) -> list[Node]:
        """Starts all nodes, and waits until each has been in step with a teammate."""
        for node in self.nodes:
            node.start()
        if '"map.coarse"' in self.types:
            for node in self.nodes:
                with node.client() as client:
                    need(lambda: client.get("map.coarse", "").in_step, 30, f"{node.name} met nobody")
        return self.nodes

    def groups(self, *groups) -> None:
        """Leaves only the links inside each group of nodes."""
        self.links = {(x.index, y.index) for group in groups for x in group for y in group if x is not y}

    def join(self) -> None:
        self.groups(self.nodes)

    def _passes(self, pair: tuple[int, int], size: int) -> bool:
        if pair not in self.links or random.random() < self.losses.get(pair, self.loss):
            return False
        self.passed[pair] = self.passed.get(pair, 0) + size
        if pair in self.allowance:
            self.allowance[pair] -= size
            if self.allowance[pair] <= 0:
                del self.allowance[pair]
                self.links = self.links - {pair, pair[::-1]}
        return True

    def _relay(self) -> None:
        while True:
            for key, _ in self.selector.select():
                try:
                    frame, (i, j) = key.fileobj.recv(2048), key.data
                    if self._passes((i, j), len(frame)):
                        self.relays[j, i].sendto(frame, self.addresses[j])
                except OSError:
                    pass
