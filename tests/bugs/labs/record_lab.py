"""Real nodes behind an emulated radio whose links can be cut, one way too."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import uuid
from pathlib import Path

import lab
from lab import CONTROL, FOLDER, RILLE, leave, started, until, verdict  # noqa: F401
from shim import PLACES, Channel

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")


class Node(lab.Node):
    def __init__(self, directory: Path, place: int) -> None:
        super().__init__(directory)
        self.place, self.boot_id = place, None

    def __int__(self) -> int:
        return self.place

    def launch(self, *options: str) -> "Node":
        prefix = lab.with_boot_id(self.boot_id)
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

    def status(self) -> dict:
        return json.loads(self.call("status", "--json").stdout or "{}")

    def export(self) -> list[str]:
        """The payloads and gaps on the stopped node's disk."""
        return [
            json.loads(line).get("text", "gap")
            for line in subprocess.check_output([RILLE, "export", self.dir]).splitlines()
        ]


def texts(subscription, quiet: float = 2.0) -> list[str]:
    """The payloads and gaps that come until there is none for `quiet` seconds."""
    return [getattr(event, "payload", b"gap").decode() for event in lab.drain(subscription, quiet)]


def kind(name: str, policy: str, urgency: str, **more: object) -> str:
    return f'[[type]]\nname = "{name}"\npolicy = "{policy}"\nurgency = "{urgency}"\n' + "".join(
        f"{k} = {json.dumps(v)}\n" for k, v in more.items()
    )


def team(
    size: int, types: list[str], *, broadcast=True, rate=1_000_000, roles=None, top="", mtu=1500
) -> tuple[Channel, list[Node]]:
    """Its nodes are not started, and no link is up. Make every team before the first client."""
    for name in ("ids", "backups", "files"):
        (FOLDER / name).mkdir(exist_ok=True)
    radio, home = Channel(rate, queue_frames=64), Path(tempfile.mkdtemp(dir=FOLDER))
    text = f'{top}\n[radio]\nrate_bps = {rate}\nmtu = {mtu}\nbroadcast = {json.dumps(broadcast)}\n[transport]\nkind = "emulated"\nshim = "{radio.address}"\n'
    text += "".join(
        f'[[node]]\nname = "n{i}"\nrole = "{(roles or {}).get(i, "voter")}"\n' for i in range(size)
    ) + "".join(types)
    (home / "team.toml").write_text(text)
    for i in range(PLACES):
        (home / f"n{i}.log").touch()
    done = subprocess.run([RILLE, "init", home / "t", "--from", home / "team.toml"], capture_output=True)
    assert done.returncode == 0, done.stderr
    return radio, [Node(home / "t" / f"n{i}", i) for i in range(size)]


async def race(node: Node, first, second):
    """Gives up one call to a frozen node, and then makes another through a second client."""
    # Some scripts set up gRPC before they import this.
    import rille

    async with rille.AsyncClient(node.dir) as planner, rille.AsyncClient(node.dir) as operator:
        await planner.status()
        await operator.status()
        if not CONTROL:
            node.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.02)
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(first(planner), 0.1)
        later = asyncio.ensure_future(second(operator))
        await asyncio.sleep(0.05)
        node.process.send_signal(signal.SIGCONT)
        return await later
