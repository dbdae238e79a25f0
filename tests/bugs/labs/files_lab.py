"""Real nodes with the types of `rille init`, on an emulated radio whose links a script can cut."""

import json
import re
import shutil
import subprocess
import tempfile
import time
import uuid
from itertools import combinations, pairwise
from pathlib import Path

import rille

import lab
from lab import CONTROL, FOLDER, RILLE, Node, give_up, need, own_mounts, until, verdict  # noqa: F401
from shim import Channel


def folder() -> Path:
    return Path(tempfile.mkdtemp(dir=FOLDER))


def made(name: str, content: bytes) -> Path:
    (path := folder() / name).write_bytes(content)
    return path


class Robot(Node):
    def start(self, *prefix: str, new_boot: bool = False) -> "Robot":
        """`new_boot`: as after a power cut, the kernel has a new boot id. That takes a mount namespace."""
        if new_boot:
            self.boot_id = made("boot_id", f"{uuid.uuid4()}\n".encode())
        return super().start(*prefix, *lab.with_boot_id(getattr(self, "boot_id", None)))

    def spawn(self, *words: object, after: tuple = (), **how) -> subprocess.Popen:
        process = subprocess.Popen([RILLE, *map(str, words), "-n", self.dir, *map(str, after)], **how)
        lab.started.append(process)
        return process

    def transfers(self) -> list[dict]:
        return [json.loads(line) for line in self.call("transfers", "--json").stdout.splitlines()]

    def order(self, kind: str, server: str, order: str) -> None:
        """Sends a command, and does not wait for its reply."""
        self.spawn("call", kind, server, order, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def take(self, kind: str) -> bytes | None:
        """Serves one command, if that comes within 10 s."""
        with rille.Client(self.dir) as client, client.serve(kind) as requests:
            try:
                request = requests.next(10)
            except TimeoutError:
                return None
            request.reply(b"done")
            return request.payload


class Team:
    """`names` may be "rover" or "puck=relay". `to` is that of the type `file`. At first all nodes hear each other."""

    def __init__(
        self, *names: str, rate_bps: int = 1_000_000, to: list | None = None, change=lambda text: text
    ):
        self.radio, self.home = Channel(rate_bps, queue_seconds=0.3), folder() / "team"
        plain, roles = [name.split("=")[0] for name in names], [name for name in names if "=" in name]
        words = ["init", self.home, "--nodes", ",".join(plain), "--rate-bps", str(rate_bps)]
        words += ["--shim", self.radio.address] + ["--roles", ",".join(roles)] * bool(roles)
        subprocess.run([RILLE, *words], check=True, capture_output=True)
        self.edit(lab.with_tile_histories)
        self.edit(
            lambda text: change(
                text.replace("files = true", f"files = true\nto = {json.dumps(to)}") if to else text
            )
        )
        self.nodes = [Robot(self.home / name) for name in plain]
        self.groups(self.nodes)

    @property
    def sent_bytes(self) -> int:
        return self.radio.shared.sent_bytes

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
        self.radio.set([map(self.nodes.index, pair) for pair in pairs])

    def groups(self, *groups) -> None:
        """Nodes hear each other only within these groups."""
        self.link(pair for group in groups for pair in combinations(group, 2))

    def line(self, *nodes: Robot) -> None:
        self.link(pairwise(nodes))


def send_two_plans(origin: Robot, recipient: Robot) -> dict:
    """A good plan and a wrong one of the same name reach the recipient's node. Returns what sending the second said."""
    for content in (b"good", b"wrong"):
        sent = origin.json("send", "file", made("plan", content))
    need(
        lambda: [file["state"] for file in recipient.transfers()] == ["whole"] * 2,
        20,
        "the plans did not arrive",
    )
    return sent


def demand_good_plan(recipient: Robot) -> None:
    """Ends the script. Of the two plans, a program must get the good one and no other."""
    done = recipient.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s")
    every = recipient.call("receive", "file", "--no-follow", "--into", into)
    got = [path.read_bytes() for path in into.iterdir()]
    verdict(
        got == [b"good"],
        f"receive exits with {done.returncode} and saves {got}; {every.stderr.decode().strip()}",
    )


def with_expiry(text: str, kind: str, expiry: str) -> str:
    return re.sub(rf'(name = "{kind}"\n(?:.+\n)*?expiry = )".*"', rf'\1"{expiry}"', text)


def small_disk(node: Robot, mebibytes: int) -> None:
    """Copies a node that has never run to a file system of its own, as to its robot. It needs `own_mounts`."""
    shutil.copytree(node.dir, copy := folder() / "copy")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "disk", node.dir], check=True)
    shutil.copytree(copy, node.dir, dirs_exist_ok=True)
    lab.mounts.append(node.dir)
