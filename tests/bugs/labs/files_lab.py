"""Real nodes with the types of `rille init`, on an emulated radio whose links a script can cut."""

import json
import os
import queue
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from itertools import combinations, pairwise
from pathlib import Path

import lab
from lab import FOLDER, RILLE, Node, verdict  # noqa: F401

CONTROL = "--control" in sys.argv


def setup_failed(why: str) -> None:
    print(f"set-up failed: {why}", flush=True)
    lab._end()
    os._exit(2)


def _crashed(*error) -> None:
    traceback.print_exception(*error)
    setup_failed(repr(error[1]))


sys.excepthook = _crashed


def until(condition, seconds: float, step: float = 0.1):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(step)
    return result


def need(condition, seconds: float, what: str):
    return until(condition, seconds) or setup_failed(what)


def folder() -> Path:
    return Path(tempfile.mkdtemp(dir=FOLDER))


def made(name: str, content: bytes) -> Path:
    (path := folder() / name).write_bytes(content)
    return path


class Robot(Node):
    @property
    def name(self) -> str:
        return self.dir.name

    def start(self, new_boot: bool = False) -> "Robot":
        """`new_boot`: as after a power cut, the kernel has a new boot id. That takes a mount namespace."""
        if new_boot:
            self.boot_id = made("boot_id", f"{uuid.uuid4()}\n".encode())
        if not (boot_id := getattr(self, "boot_id", None)):
            return super().start()
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        return super().start("unshare", "-m" if os.geteuid() == 0 else "-Urm", "sh", "-c", script, boot_id)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def spawn(self, *words: object, after: tuple = (), **how) -> subprocess.Popen:
        process = subprocess.Popen([RILLE, *map(str, words), "-n", self.dir, *map(str, after)], **how)
        lab.started.append(process)
        return process

    def transfers(self) -> list[dict]:
        return [json.loads(line) for line in self.call("transfers", "--json").stdout.splitlines()]

    def log(self) -> str:
        return Path(f"{self.dir}.log").read_text()


class Team:
    """`names` may be "rover" or "puck=relay". `to` is that of the type `file`. At first all nodes hear each other."""

    def __init__(
        self, *names: str, rate_bps: int = 1_000_000, to: list | None = None, change=lambda text: text
    ):
        self.air = socket.socket(type=socket.SOCK_DGRAM)
        self.air.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.air.bind(("127.0.0.1", 0))
        self.home, self.loss = folder() / "team", 0.0
        plain, roles = [name.split("=")[0] for name in names], [name for name in names if "=" in name]
        words = ["init", self.home, "--nodes", ",".join(plain), "--rate-bps", str(rate_bps)]
        words += ["--shim", f"127.0.0.1:{self.air.getsockname()[1]}"] + ["--roles", ",".join(roles)] * bool(
            roles
        )
        subprocess.run([RILLE, *words], check=True, capture_output=True)
        self.edit(
            lambda text: change(
                text.replace("files = true", f"files = true\nto = {json.dumps(to)}") if to else text
            )
        )
        self.nodes = [Robot(self.home / name) for name in plain]
        self.groups(self.nodes)
        self.rate_bps, self.places, self.queue, self.sent_bytes = rate_bps, {}, queue.SimpleQueue(), 0
        for work in (self._listen, self._deliver):
            threading.Thread(target=work, daemon=True).start()

    def edit(self, change) -> None:
        """Edits the team's file and refreshes the nodes' copies, as team-file.md says."""
        file = self.home / "team.toml"
        if (text := change(file.read_text())) != file.read_text():
            file.write_text(text)
            subprocess.run([RILLE, "init", self.home], check=True, capture_output=True)

    def start(self) -> list[Robot]:
        """Starts all nodes, and lets them meet."""
        for node in self.nodes:
            node.start()
        time.sleep(2)
        return self.nodes

    def link(self, pairs) -> None:
        self.links = {frozenset(map(self.nodes.index, pair)) for pair in pairs}

    def groups(self, *groups) -> None:
        """Nodes hear each other only within these groups."""
        self.link(pair for group in groups for pair in combinations(group, 2))

    def line(self, *nodes: Robot) -> None:
        self.link(pairwise(nodes))

    def _listen(self) -> None:
        """All frames share one channel of `rate_bps`, with a queue of 0.3 s."""
        free_at = 0.0
        while True:
            data, source = self.air.recvfrom(2048)
            self.places = self.places | {data[1]: source}
            if data[11:] and free_at < (now := time.monotonic()) + 0.3:
                free_at = max(free_at, now) + (len(data) + 17) * 8 / self.rate_bps
                self.sent_bytes += len(data) - 11
                self.queue.put((free_at, data[1], data[2], data[11:]))

    def _deliver(self) -> None:
        while True:
            due, sender, to, frame = self.queue.get()
            if (left := due - time.monotonic()) > 0:
                time.sleep(left)
            for place, address in self.places.items():
                if (
                    to in (255, place)
                    and frozenset((place, sender)) in self.links
                    and random.random() >= self.loss
                ):
                    self.air.sendto(frame, address)


def with_expiry(text: str, kind: str, expiry: str) -> str:
    return re.sub(rf'(name = "{kind}"\n(?:.+\n)*?expiry = )".*"', rf'\1"{expiry}"', text)


def own_mounts() -> None:
    """Runs the script again in a mount namespace of its own."""
    if not os.environ.get("OWN_MOUNTS"):
        lab._end()
        flags = "-m" if os.geteuid() == 0 else "-Urm"
        os.execvpe(
            "unshare", ["unshare", flags, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"}
        )


def small_disk(node: Robot, mebibytes: int) -> None:
    """Copies a node that has never run to a file system of its own, as to its robot. It needs `own_mounts`."""
    shutil.copytree(node.dir, copy := folder() / "copy")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "disk", node.dir], check=True)
    shutil.copytree(copy, node.dir, dirs_exist_ok=True)
    end = lab._end
    lab._end = lambda: (end(), subprocess.run(["umount", "-l", node.dir]), end())
