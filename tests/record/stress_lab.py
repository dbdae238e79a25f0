"""Real nodes behind an emulated radio whose links can be cut, one way too. The program is $RILLE. Everything goes at exit.

With $OWN_DISKS each node has an ext4 image, in a mount namespace of the script's own, and `cut_power` drops what was not synced.
"""

import atexit
import contextlib
import fcntl
import heapq
import json
import multiprocessing
import os
import random
import select
import shutil
import signal
import socket
import struct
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
DISKS = bool(os.environ.get("OWN_DISKS"))
if DISKS and not os.environ.get("RILLE_CASE_NAMESPACES"):
    os.environ["RILLE_CASE_NAMESPACES"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "bugs/labs"))
import lab
from lab import FOLDER, RILLE

PLACES = 12
started: list = []
mounts: list = []
if DISKS:  # Shared, inside this namespace only, so that an unmount reaches the nodes' own namespaces.
    subprocess.run(["mount", "--bind", FOLDER, FOLDER], check=True)
    subprocess.run(["mount", "--make-shared", FOLDER], check=True)


@atexit.register
def end() -> None:
    for process in started:
        process.kill()
        (process.wait if hasattr(process, "wait") else process.join)()
        for name in (
            ("faketime_shm", "sem.faketime_sem")
            if any("FAKETIME" in str(word) for word in getattr(process, "args", ()))
            else ()
        ):
            Path(f"/dev/shm/{name}_{process.pid}").unlink(missing_ok=True)
    for mount in mounts + [FOLDER] * DISKS:
        subprocess.run(["umount", "-l", mount], capture_output=True)
    lab._end()


def leave(status: int, line: str) -> None:
    print(line, flush=True)
    end()
    os._exit(status)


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
        self.rate, self.bytes = multiprocessing.RawValue("d", rate), multiprocessing.RawValue("q", 0)
        self.links = multiprocessing.RawArray("b", PLACES * PLACES)
        self.delay = multiprocessing.RawValue("d", 0.0)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind(("127.0.0.1", 0))
        self.port = self.socket.getsockname()[1]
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
                    free = max(free, time.monotonic()) + 8 * (len(datagram) + 17) / self.rate.value
                    self.bytes.value += len(datagram) + 17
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
        self.process, self.boot_id, self.skew = None, None, 0

    def __int__(self) -> int:
        return self.place

    def launch(self, *options: str) -> "Node":
        prefix = []
        if self.boot_id:
            prefix = [
                "unshare",
                "--mount",
                "--propagation",
                "slave",
                "sh",
                "-c",
                f'mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id && exec "$@"',
                "sh",
            ]
        library = ""
        if self.skew:
            library = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
            prefix += [
                "env",
                f"LD_PRELOAD={library}",
                f"FAKETIME={self.skew:+}",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "NO_FAKE_STAT=1",
            ]
        if (FOLDER / "faulty.so").exists():
            prefix += [
                "env",
                f"LD_PRELOAD={FOLDER}/faulty.so:{library}",
                f"DISK_RULE={FOLDER}/{self.name}.rule",
            ]
        with open(f"{self.dir.parent.parent}/{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [*prefix, getattr(self, "program", RILLE), "node", self.dir, *options], stderr=log, stdout=log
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

    def own_disk(self, is_thin: bool = False) -> None:
        """Puts the unused directory on an ext4 image of its own."""
        self.disk = self.dir.parent.parent / f"disk-{self.name}"
        self.disk.mkdir()
        image = f"{self.disk}.img"
        if is_thin:  # The image's free blocks have no room of their own, so that writing them back can fail.
            self.pool = Path(f"{self.disk}.pool")
            self.pool.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450M", "none", self.pool], check=True)
            image = self.pool / "image"
        for words in (
            ["fallocate", "-l", "400M", image] if is_thin else ["truncate", "-s", "400M", image],
            [
                "mkfs.ext4",
                "-q",
                "-E",
                "lazy_itable_init=1,lazy_journal_init=1" + ",nodiscard" * is_thin,
                image,
            ],
            ["mount", "-o", "loop,noinit_itable", image, self.disk],
            ["cp", "-r", self.dir, self.disk],
            ["sync", "-f", self.disk],
        ):
            subprocess.run(words, check=True)
        mounts.append(self.disk)
        if is_thin:
            mounts.append(self.pool)
            subprocess.run(["fstrim", self.disk], check=True)
        self.device = subprocess.check_output(["findmnt", "-no", "SOURCE", self.disk], text=True).strip()
        self.held = os.open(self.device, os.O_RDONLY)  # The device goes when this process does.
        self.dir = self.disk / self.name

    def sync(self) -> None:
        if hasattr(self, "disk"):
            subprocess.run(["sync", "-f", self.disk], check=not hasattr(self, "pool"), capture_output=True)

    def strike(self, cuts_power: bool) -> None:
        """The first step of `kill` or `cut_power`, at once."""
        self.process.kill()
        self.struck = True
        if cuts_power and hasattr(self, "disk"):
            handle = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
            os.close(handle)

    def damage(self, choose) -> str:
        """Spoils a block that has data, or cuts a file short."""
        files = [
            (path, len(path.read_bytes().rstrip(b"\0")))
            for path in (self.dir / "log").iterdir()
            if path.is_file()
        ]
        path, size = choose.choices(files, [size + 1 for _, size in files])[0]
        how, at = choose.choice(["zeros", "noise", "noise", "cut"]), choose.randrange(size + 1)
        with open(path, "r+b") as file:
            file.seek(at)
            file.truncate() if how == "cut" else file.write(
                bytes(min(4096, size - at))
                if how == "zeros"
                else choose.randbytes(min(choose.choice([1, 512]), size - at))
            )
        self.sync()
        return f"{how} at {at} of {size} in {path.name}"

    def cut_power(self) -> None:
        """Kills the node, drops all that was not synced, and gives it another boot ID."""
        if hasattr(self, "disk"):
            handle = os.open(self.disk, os.O_RDONLY)
            self.process.kill()
            fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush.
            os.close(handle)
            self.process.wait()
            assert until(
                lambda: subprocess.run(["umount", self.disk], capture_output=True).returncode == 0, 10
            )
            assert until(
                lambda: (
                    subprocess.run(
                        ["mount", "-o", "noinit_itable", self.device, self.disk], capture_output=True
                    ).returncode
                    == 0
                ),
                10,
            )
            assert os.access(self.disk, os.W_OK)
        else:
            self.kill()
        self.reboot()

    def fill(self, left: int) -> None:
        """Another program takes all the room on the node's file system but `left` bytes."""
        with open(self.disk / "filler", "ab") as file:
            size, step = 0, 64 << 20
            while step >= 1024:
                try:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2
            with contextlib.suppress(OSError):
                file.truncate(max(size - left, 0))
        self.sync()

    def starve(self, is_starved: bool) -> None:
        """The device fails each write to a block that it has never had, with a real I/O error."""
        space = os.statvfs(self.pool)
        for spare in (0, 64 << 10, 1 << 20, 450 << 20):
            size = (space.f_blocks - space.f_bfree) * space.f_frsize + spare if is_starved else 450 << 20
            if (
                subprocess.run(
                    ["mount", "-o", f"remount,size={size}", self.pool], capture_output=True
                ).returncode
                == 0
            ):
                break

    def is_writable(self) -> bool:
        return (
            subprocess.run(
                ["sh", "-c", 'date > "$0" && sync "$0"', self.disk / "probe"], capture_output=True
            ).returncode
            == 0
        )

    def wipe(self) -> None:
        shutil.rmtree(self.dir / "log", ignore_errors=True)
        self.sync()

    def back_up(self) -> Path:
        subprocess.run(
            ["cp", "-a", self.dir / "log", copy := FOLDER / "backups" / str(uuid.uuid4())], check=True
        )
        return copy

    def restore(self, backup: Path, choose=None) -> str:
        """Puts a plain copy back, in one of the ways that a node notices by itself, or with `rille restored`."""
        RILLE = getattr(self, "program", globals()["RILLE"])
        ways = [
            'rm -r "$1"; cp -a "$0" "$1"',
            'rm "$1"/*; cp -a "$0"/* "$1"',
            'cp -a "$0"/. "$1"',
            'tar c -C "$0" . | tar x -C "$1"',
            *(
                f'rsync -a {it} "$0"/ "$1"'
                for it in (
                    "--delete",
                    "--delete --inplace",
                    "--delete -c",
                    "--delete --inplace --no-whole-file",
                    "--delete --sparse",
                )
            ),
        ]
        way = choose.choice(ways + [f'rm -r "$1"; cp -r "$0" "$1"; {RILLE} restored "$1"/..'] * 2)
        subprocess.run(["sh", "-ec", way, backup, self.dir / "log"], capture_output=True, check=True)
        if (
            b"different logs" in subprocess.run([RILLE, "export", self.dir], capture_output=True).stderr
        ):  # As the manual says for a node that refuses two mixed logs.
            subprocess.run(["sh", "-ec", ways[0], backup, self.dir / "log"], check=True)
        self.sync()
        return way.replace(RILLE, "rille")

    def copy_image(self, source, target) -> None:
        assert until(lambda: subprocess.run(["umount", self.disk], capture_output=True).returncode == 0, 10)
        subprocess.run(["e2image", "-ra", source, target], capture_output=True, check=True)
        assert until(
            lambda: (
                subprocess.run(
                    ["mount", "-o", "noinit_itable", self.device, self.disk], capture_output=True
                ).returncode
                == 0
            ),
            10,
        )

    def put_back(self, backup: Path, choose) -> str:
        """Restores one by `rille backup`, which needs no `rille restored`."""
        tool = choose.choice(
            [
                "replace",
                "replace",
                "replace-all",
                "rsync -a --delete",
                "rsync -a --delete --inplace",
                "rsync -rc --delete",
            ]
        )
        if tool.startswith("rsync"):
            subprocess.run([*tool.split(), f"{backup}/log/", f"{self.dir}/log/"], check=True)
        for name in {"replace": ["log"], "replace-all": ["log", "files"]}.get(tool, []):
            shutil.rmtree(self.dir / name, ignore_errors=True)
            if (backup / name).exists():
                subprocess.run(["cp", "-a", backup / name, self.dir / name], check=True)
        self.sync()
        return tool

    def call(self, *words: object, data: bytes | None = None) -> subprocess.CompletedProcess:
        return subprocess.run([RILLE, *map(str, words), "-n", self.dir], input=data, capture_output=True)

    def status(self) -> dict:
        return json.loads(self.call("status", "--json").stdout or "{}")


def kind(name: str, policy: str, urgency: str, **more: object) -> str:
    return f'[[type]]\nname = "{name}"\npolicy = "{policy}"\nurgency = "{urgency}"\n' + "".join(
        f"{k} = {json.dumps(v)}\n" for k, v in more.items()
    )


def team(
    size: int,
    types: list[str],
    *,
    broadcast=True,
    rate=1_000_000,
    roles=None,
    top="",
    mtu=1500,
    more=None,
    thin=False,
) -> tuple[Radio, list[Node]]:
    """Its nodes are not started, and no link is up. Make every team before the first client."""
    for name in ("ids", "backups", "files"):
        (FOLDER / name).mkdir(exist_ok=True)
    radio, home = Radio(rate), Path(tempfile.mkdtemp(dir=FOLDER))
    text = f'{top}\n[radio]\nrate_bps = {rate}\nmtu = {mtu}\nbroadcast = {json.dumps(broadcast)}\n[transport]\nkind = "emulated"\nshim = "127.0.0.1:{radio.port}"\n'
    text += "".join(
        f'[[node]]\nname = "n{i}"\nrole = "{(roles or {}).get(i, "voter")}"\n{(more or {}).get(i, "")}'
        for i in range(size)
    ) + "".join(types)
    (home / "team.toml").write_text(text)
    for i in range(PLACES):
        (home / f"n{i}.log").touch()
    done = subprocess.run([RILLE, "init", home / "t", "--from", home / "team.toml"], capture_output=True)
    assert done.returncode == 0, done.stderr
    nodes = [Node(home / "t" / f"n{i}", i) for i in range(size)]
    for node in nodes * DISKS:
        node.own_disk(thin)
    return radio, nodes
