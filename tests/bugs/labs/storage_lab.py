"""Teams with a disk budget, small file systems and payloads, for the storage cases."""

import os
import random
import re
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import rille

import lab
from lab import CONTROL, MIB, give_up  # noqa: F401

stop = lab.Node.stop


def team(size: int, budget: int | None = None, rate_bps: int = 20_000_000, types: str = "") -> list[lab.Node]:
    """A unicast team with the types of `rille init`, and more `types` as TOML. Its nodes are not started."""
    nodes = lab.team(size, rate_bps)
    for node in nodes:
        with open(node.dir / "team.toml", "a") as file:
            file.write("\n" + types)
        set_budget(node, budget)
    return nodes


def set_budget(node: lab.Node, budget: int | None) -> None:
    path = node.dir / "team.toml"
    text = re.sub(r"(?m)^disk_budget = .*\n", "", path.read_text())
    path.write_text((f"disk_budget = {budget}\n" if budget else "") + text)


def client(node: lab.Node, patience: float = 10) -> rille.Client:
    return rille.Client(node.dir, patience=patience)


def used(node: lab.Node) -> int:
    return lab.log_bytes(node.dir)


def write_within(writer: rille.Client, kind: str, key: str, payload: bytes, seconds: float):
    """Repeats a write that is refused for room. Returns its receipt, or the last refusal."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return writer.write(kind, key, payload)
        except rille.DiskFull as refusal:
            if time.monotonic() > deadline:
                return refusal
            time.sleep(0.25)


def heights(size: int, seed: int, noise_bits: int = 4) -> bytes:
    """A grid of u16 heights with sensor noise, which codes to about (8 + `noise_bits`) / 16 of its size."""
    data = bytearray(random.Random(seed).randbytes(size))
    data[1::2] = data[1::2].translate(bytes(0x40 | byte % (1 << noise_bits) for byte in range(256)))
    return bytes(data)


def frames(segment: Path) -> list[tuple[int, int, int, bool]]:
    """Each frame's position, the start of its commit, the length of its body, and whether it ends the commit."""
    data, place, found = segment.read_bytes(), 16, []
    while place + 16 <= len(data):
        start, word = struct.unpack_from("<II", data, place + 8)
        if start == 0:
            break
        found.append((place, start, word & 0x7FFFFFFF, word >> 31 == 1))
        place += 16 + found[-1][2]
    return found


def tail(node: lab.Node) -> Path:
    return max((node.dir / "log").glob("*.log"))


def flip(path: Path, place: int) -> None:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)


def set_link(is_up: bool) -> None:
    """Connects or parts all nodes. Needs `own_namespaces`."""
    assert os.environ.get("RILLE_CASE_NAMESPACES")
    subprocess.run(["ip", "link", "set", "lo", "up" if is_up else "down"], check=True)


def own_namespaces() -> None:
    """Runs this script again with mounts and a network of its own. Call it first."""
    lab.own_namespaces("mount", "net")
    set_link(True)


def small_disk(node: lab.Node, size: int) -> lab.Node:
    """The same node, made afresh on a file system of `size` bytes. Needs `own_namespaces`."""
    disk = Path(tempfile.mkdtemp(dir=lab.FOLDER))
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", disk], check=True)
    lab.mounts.append(disk)
    home = disk / "team"
    home.mkdir()
    for name in ("team.toml", "team.key"):
        (home / name).write_bytes((node.dir / name).read_bytes())
    (home / "team.key").chmod(0o600)
    subprocess.run([lab.RILLE, "init", home], check=True, capture_output=True)
    for other in home.iterdir():
        if other.is_dir() and other.name != node.dir.name:
            subprocess.run(["rm", "-r", other], check=True)
    link = disk.with_suffix(".node")
    link.symlink_to(home / node.dir.name)
    return lab.Node(link)
