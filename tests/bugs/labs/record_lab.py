"""Real nodes behind an emulated radio whose links can be cut, one way too. The binary is $RILLE. Everything goes at exit."""

import atexit
import heapq
import json
import multiprocessing
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from itertools import count
from pathlib import Path

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")
if not shutil.which(os.environ.get("RILLE", "rille")):
    print("set RILLE to the binary")
    sys.exit(2)
RILLE = os.path.abspath(shutil.which(os.environ.get("RILLE", "rille")))
FOLDER = Path(tempfile.mkdtemp(prefix="rille-rec-"))
CONTROL = "--control" in sys.argv
PORTS = range(21000, 22000)
PLACES = 12
started: list = []


@atexit.register
def end() -> None:
    for process in started:
        process.kill()
        (process.wait if hasattr(process, "wait") else process.join)()
    if not os.environ.get("KEEP"):
        shutil.rmtree(FOLDER, ignore_errors=True)


def leave(status: int, line: str) -> None:
    print(line, flush=True)
    end()
    os._exit(status)


def verdict(holds: bool, figure: str) -> None:
    leave(0 if holds else 1, figure)


def _failed(*error) -> None:
    traceback.print_exception(*error)
    leave(2, f"the set-up failed: {error[1]!r}")


sys.excepthook = _failed


def until(test, seconds: float, step: float = 0.1):
    limit = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < limit:
        time.sleep(step)
    return result


class Radio:
    """One shared channel. Each direction of each link delivers a percentage of the frames. All begin at 0."""

    def __init__(self, rate: int) -> None:
        self.rate = rate
        self.links = multiprocessing.RawArray("b", PLACES * PLACES)
        self.delay = multiprocessing.RawValue("d", 0.0)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        for self.port in random.SystemRandom().sample(PORTS, 200):
            try:
                self.socket.bind(("127.0.0.1", self.port))
                break
            except OSError:
                pass
        process = multiprocessing.get_context("fork").Process(
            target=self._serve, args=(os.getpid(),), daemon=True
        )
        process.start()
        started.append(process)

    def set(self, pairs, percent: int = 100, one_way=()) -> None:
        """Only these links are up."""
        new = [0] * (PLACES * PLACES)
        for a, b in [*pairs, *((b, a) for a, b in pairs), *one_way]:
            new[int(a) * PLACES + int(b)] = percent
        self.links[:] = new

    def groups(self, *groups, percent: int = 100) -> None:
        self.set([(a, b) for group in groups for a in group for b in group], percent)

    def line(self, *nodes, percent: int = 100) -> None:
        self.set(list(zip(nodes, nodes[1:])), percent)

    def _serve(self, parent: int) -> None:
        addresses, air, queued, free, order = {}, [], [0] * PLACES, 0.0, count()
        while os.getppid() == parent:
            if select.select([self.socket], [], [], max(0.0, air[0][0] - time.monotonic()) if air else 0.2)[
                0
            ]:
                datagram, address = self.socket.recvfrom(2048)
                addresses[datagram[1]] = address
                if len(datagram) > 11 and queued[datagram[1]] < 64:
                    queued[datagram[1]] += 1
                    free = max(free, time.monotonic()) + 8 * (len(datagram) + 17) / self.rate
                    heapq.heappush(air, (free + self.delay.value, next(order), datagram))
            while air and air[0][0] <= time.monotonic():
                datagram = heapq.heappop(air)[2]
                sender, to = datagram[1:3]
                queued[sender] -= 1
                for listener, address in addresses.items():
                    if (
                        listener != sender
                        and to in (listener, 255)
                        and random.random() * 100 < self.links[sender * PLACES + listener]
                    ):
                        self.socket.sendto(datagram[11:], address)


class Node:
    def __init__(self, directory: Path, place: int) -> None:
        self.dir, self.name, self.place = directory, directory.name, place
        self.process, self.boot_id = None, None

    def __int__(self) -> int:
        return self.place

    def launch(self, *options: str) -> "Node":
        prefix = []
        if self.boot_id:
            prefix = [
                "unshare",
                "--mount",
                "sh",
                "-c",
                f'mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id && exec "$@"',
                "sh",
            ]
        with open(f"{self.dir.parent.parent}/{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [*prefix, RILLE, "node", self.dir, *options], stderr=log, stdout=log
            )
        started.append(self.process)
        return self

    def start(self, *options: str) -> "Node":
        self.launch(*options)
        assert self.call("status", "--patience", "20s").returncode == 0, f"{self.name} did not start"
        return self

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self) -> None:
        self.process.send_signal(signal.SIGTERM)
        self.process.wait()

    def reboot(self) -> None:
        """From its next start the node sees another boot ID of the kernel, in a mount namespace of its own."""
        self.boot_id = FOLDER / "ids" / str(uuid.uuid4())
        self.boot_id.write_text(f"{self.boot_id.name}\n")

    def wipe(self) -> None:
        shutil.rmtree(self.dir / "log", ignore_errors=True)

    def back_up(self) -> Path:
        return shutil.copytree(self.dir / "log", FOLDER / "backups" / str(uuid.uuid4()))

    def restore(self, backup: Path) -> None:
        self.wipe()
        shutil.copytree(backup, self.dir / "log")
        subprocess.run([RILLE, "restored", self.dir], capture_output=True, check=True)

    def call(self, *words: object, data: bytes | None = None) -> subprocess.CompletedProcess:
        return subprocess.run([RILLE, *map(str, words), "-n", self.dir], input=data, capture_output=True)

    def status(self) -> dict:
        return json.loads(self.call("status", "--json").stdout or "{}")


def kind(name: str, policy: str, urgency: str, **more: object) -> str:
    return f'[[type]]\nname = "{name}"\npolicy = "{policy}"\nurgency = "{urgency}"\n' + "".join(
        f"{k} = {json.dumps(v)}\n" for k, v in more.items()
    )


def team(
    size: int, types: list[str], *, broadcast=True, rate=1_000_000, roles=None, top="", mtu=1500
) -> tuple[Radio, list[Node]]:
    """Its nodes are not started, and no link is up. Make every team before the first client."""
    for name in ("ids", "backups", "files"):
        (FOLDER / name).mkdir(exist_ok=True)
    radio, home = Radio(rate), Path(tempfile.mkdtemp(dir=FOLDER))
    text = f'{top}\n[radio]\nrate_bps = {rate}\nmtu = {mtu}\nbroadcast = {json.dumps(broadcast)}\n[transport]\nkind = "emulated"\nshim = "127.0.0.1:{radio.port}"\n'
    text += "".join(
        f'[[node]]\nname = "n{i}"\nrole = "{(roles or {}).get(i, "voter")}"\n' for i in range(size)
    ) + "".join(types)
    (home / "team.toml").write_text(text)
    for i in range(PLACES):
        (home / f"n{i}.log").touch()
    done = subprocess.run([RILLE, "init", home / "t", "--from", home / "team.toml"], capture_output=True)
    assert done.returncode == 0, done.stderr
    return radio, [Node(home / "t" / f"n{i}", i) for i in range(size)]
