"""Real `rille node` processes, which reach each other by UDP on the loopback interface."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import rille

REPOSITORY = Path(__file__).parents[2]
BINARY = Path(os.environ.get("RILLE_BINARY", REPOSITORY / "target/debug/rille"))
# Seconds after which a test has hung. It is no speed target.
LONG = 60.0
# Seconds after which a pose or a warning of the default team file has expired.
PAST_EXPIRY = 2.2


class Node:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.client = rille.Client(directory, patience=LONG)
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self._process = subprocess.Popen([BINARY, "node", self.directory])
        self.client.status()

    def pause(self) -> None:
        assert self._process
        self._process.send_signal(signal.SIGSTOP)
        os.waitpid(self._process.pid, os.WUNTRACED)

    def resume(self) -> None:
        assert self._process
        self._process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def restart(self) -> None:
        self.kill()
        self.start()

    @contextlib.contextmanager
    def rolled_back_afterwards(self) -> Iterator[None]:
        """At the end of the block, restarts the node with its disk as it was at the start."""
        log, copy = self.directory / "log", self.directory / "copy"
        self.kill()
        shutil.copytree(log, copy)
        self.start()
        yield
        self.kill()
        shutil.rmtree(log)
        copy.rename(log)
        self.start()


def free_addresses(count: int) -> str:
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(count)]
        for each in sockets:
            each.bind(("127.0.0.1", 0))
        return ",".join(f"127.0.0.1:{each.getsockname()[1]}" for each in sockets)


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + LONG
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def new_team(folder: Path, *names: str) -> Iterator[list[Node]]:
    choices = ["--nodes", ",".join(names), "--addresses", free_addresses(len(names)), "--rate-bps", "1000000"]
    subprocess.run([BINARY, "init", folder, *choices], check=True)
    nodes = [Node(folder / name) for name in names]
    yield nodes
    for node in nodes:
        node.client.close()
        node.kill()


@pytest.fixture
def stopped(tmp_path: Path) -> Iterator[list[Node]]:
    """A new team of lander, rover-1 and rover-2, with none running."""
    yield from new_team(tmp_path, "lander", "rover-1", "rover-2")


@pytest.fixture
def alone(stopped: list[Node]) -> Node:
    """The lander, with no teammate running."""
    stopped[0].start()
    return stopped[0]


@pytest.fixture
def team(stopped: list[Node]) -> list[Node]:
    """The whole team, running and in touch."""
    for node in stopped:
        node.start()
    statuses = [node.client.status for node in stopped]
    eventually(lambda: all(peer.link == rille.Peer.LINK_UP for status in statuses for peer in status().peers))
    return stopped
