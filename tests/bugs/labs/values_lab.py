"""A team of real nodes whose links can be cut one by one. The binary is $RILLE. Everything goes at exit.

The nodes use the unicast transport, and each reaches its teammates through a UDP relay on loopback.
With `broadcast=True` they use the emulated transport, and the relay plays the radio.
"""

import atexit
import os
import random
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import rille

RILLE = os.path.abspath(shutil.which(os.environ.get("RILLE", "rille")) or sys.exit("set RILLE to the binary"))
FOLDER = Path(tempfile.mkdtemp(prefix="rille-case-"))
CONTROL = "--control" in sys.argv
started: list[subprocess.Popen] = []
faked: list[subprocess.Popen] = []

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


@atexit.register
def _end() -> None:
    for process in started:
        process.kill()
        process.wait()
        # faketime leaves these behind when its process is killed.
        for name in ("faketime_shm", "sem.faketime_sem") if process in faked else ():
            Path(f"/dev/shm/{name}_{process.pid}").unlink(missing_ok=True)
    if not os.environ.get("KEEP"):
        shutil.rmtree(FOLDER, ignore_errors=True)


def _leave(status: int, text: str) -> None:
    print(text, flush=True)
    _end()
    os._exit(status)


def verdict(holds: bool, text: str) -> None:
    _leave(0 if holds else 1, ("holds: " if holds else "BROKEN: ") + text)


def setup_failed(text: str) -> None:
    _leave(2, "set-up failed: " + text)


def _crashed(*error) -> None:
    traceback.print_exception(*error)
    setup_failed(repr(error[1]))


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: setup_failed("terminated"))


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
    return until(test, seconds) or setup_failed(what)


def _udp() -> socket.socket:
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.bind(("127.0.0.1", 0))
    return sock


class Node:
    def __init__(self, team: "Team", index: int, name: str) -> None:
        self.team, self.index, self.name, self.dir = team, index, name, team.home / name
        self.process: subprocess.Popen | None = None
        # The seconds by which its wall clock is ahead from its next start on. That takes faketime.
        self.clock = 0

    def start(self) -> "Node":
        env = dict(os.environ)
        if self.clock:
            library = subprocess.check_output(
                ["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
            ).strip()
            env.update(
                LD_PRELOAD=library, FAKETIME=f"{self.clock:+}", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1"
            )
        self.process = subprocess.Popen(
            [RILLE, "node", self.dir], env=env, stderr=open(f"{self.dir}.log", "a")
        )
        started.append(self.process)
        faked.extend([self.process] if self.clock else [])
        if self.call("status", "--patience", "15s").returncode not in (0, 3):
            setup_failed(f"{self.name} did not start: " + Path(f"{self.dir}.log").read_text()[-500:])
        return self

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self.process = None

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()
        self.process = None

    def wipe(self) -> None:
        shutil.rmtree(self.dir / "log")

    def client(self, **options) -> rille.Client:
        return rille.Client(self.dir, **options)

    def value(self, kind: str, key: str) -> bytes | None:
        """What a new client reads."""
        with self.client() as client:
            record = client.get(kind, key).record
        return record and record.payload

    def call(self, *words: object, data: bytes | None = None) -> subprocess.CompletedProcess:
        return subprocess.run([RILLE, *map(str, words), "-n", self.dir], input=data, capture_output=True)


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
            self.radio, self.addresses = _udp(), {}
            self.selector.register(self.radio, selectors.EVENT_READ)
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
            text += f'broadcast = true\n[transport]\nkind = "emulated"\nshim = "127.0.0.1:{self.radio.getsockname()[1]}"\n'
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
                    frame, source = key.fileobj.recvfrom(2048)
                    if not self.broadcast:
                        i, j = key.data
                        if self._passes((i, j), len(frame)):
                            self.relays[j, i].sendto(frame, self.addresses[j])
                        continue
                    i, to = frame[1], frame[2]
                    self.addresses[i] = source
                    for j, address in list(self.addresses.items()):
                        if len(frame) > 11 and to in (255, j) and self._passes((i, j), len(frame)):
                            self.radio.sendto(frame[11:], address)
                except OSError:
                    pass


def drain(subscription, quiet: float = 1.0) -> list:
    """The events that come until none has for `quiet` seconds."""
    events = []
    try:
        while (event := subscription.next(timeout=quiet)) is not None:
            events.append(event)
    except TimeoutError:
        pass
    return events
