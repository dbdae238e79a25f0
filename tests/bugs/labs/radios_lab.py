"""Real nodes, each in a network namespace of its own, joined by radios whose links a case can cut, delay and hold.

A radio is a TAP device in each namespace, or a pseudo-terminal for each node. One child process carries the frames.
It needs root (or a user namespace), `ip`, `nsenter`, `unshare` and the Python client. Everything goes at exit.
"""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import signal
import struct
import subprocess
import threading
import time
import tty
from collections import deque
from pathlib import Path

import lab
from lab import CONTROL, FOLDER, RILLE, started  # noqa: F401

lab.own_namespaces("net")
now = time.monotonic

TYPES = """
[[type]]
name = "pose"
policy = "latest"
urgency = "time-sensitive"
expiry = "2s"
[[type]]
name = "warning"
policy = "all"
urgency = "time-sensitive"
priority = 1
expiry = "2s"
[[type]]
name = "finding"
policy = "all"
urgency = "mission-critical"
[[type]]
name = "map.coarse"
policy = "latest"
urgency = "key"
priority = 2
[[type]]
name = "map.fine"
policy = "all"
urgency = "key"
[[type]]
name = "command"
policy = "all"
urgency = "time-sensitive"
priority = 1
expiry = "60s"
"""


def verdict(holds: bool, figure: str) -> None:
    lab.verdict(holds, f"{figure} (load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores)")


def need(condition: object, what: str) -> None:
    if not condition:
        lab.give_up(what)


def wait(condition, seconds: float, step: float = 0.05):
    """The seconds until it holds, or None."""
    start = now()
    while not condition():
        if now() > start + seconds:
            return None
        time.sleep(step)
    return max(now() - start, 1e-3)


def run(line: str) -> None:
    subprocess.run(line.split(), check=True, stdout=subprocess.DEVNULL)


LINK = dict(up=True, loss=0.0, delay=0.0, jitter=0.0, repeat=0.0, repeat_after=0.0, mtu=9999, hold=False)


class _Carrier:
    """The child process. Radio number R gives host H, from 1 on, the address 10.R.0.H."""

    def __init__(self, pipe, pids):
        self.pipe, self.pids, self.names = pipe, pids, list(pids)
        self.radios, self.ends, self.fds, self.links, self.held = {}, {}, {}, {}, {}
        self.events, self.order, self.channels, self.pieces, self.counts = [], itertools.count(), {}, {}, {}

    def add(self, radio, nodes, **figures):
        self.radios[radio] = dict(figures, number=len(self.radios), nodes=nodes)
        self.links |= {(radio, a, b): dict(LINK) for a in nodes for b in nodes if a != b}
        for node in nodes:
            self.plug(radio, node)

    def plug(self, radio, node):
        figures, host = self.radios[radio], self.names.index(node) + 1
        if figures["serial"]:
            fd, other = os.openpty()
            tty.setraw(other)
            (FOLDER / f"{radio}-{node}").symlink_to(os.ttyname(other))
        else:
            fd, other = os.open("/dev/net/tun", os.O_RDWR), None
            fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", radio.encode(), 0x1002))
            run(
                f"ip link set {radio} address 02:00:00:00:{figures['number']:02x}:{host:02x} netns {self.pids[node]}"
            )
            run(f"nsenter -t {self.pids[node]} -n ip addr add 10.{figures['number']}.0.{host}/24 dev {radio}")
            run(f"nsenter -t {self.pids[node]} -n ip link set {radio} up")
        os.set_blocking(fd, False)
        self.ends[fd], self.fds[radio, node] = (radio, node), (fd, other)

    def unplug(self, radio, node):
        fd, other = self.fds.pop((radio, node))
        del self.ends[fd]
        if other is not None:
            (FOLDER / f"{radio}-{node}").unlink()
            os.close(other)
        os.close(fd)

    def set(self, radio, pairs, **state):
        for a, b in pairs:
            link = self.links[radio, a, b]
            link.update(state)
            if not link["hold"]:
                for frame in self.held.pop((radio, a, b), []):
                    self.deliver(radio, b, frame)

    def tune(self, radio, **figures):
        self.radios[radio].update(figures)

    def sent(self):
        return self.counts

    def at(self, when, *call):
        heapq.heappush(self.events, (when, next(self.order), call))

    def deliver(self, radio, node, frame):
        try:
            os.write(self.fds[radio, node][0], frame)
        except (OSError, KeyError):
            pass

    def offer(self, radio, node, frame):
        figures = self.radios[radio]
        if not figures["serial"] and frame[12:14] != b"\x08\x00":
            # ARP takes no air, and crosses any link that is up.
            for other in figures["nodes"]:
                if frame[12:14] == b"\x08\x06" and other != node and self.links[radio, node, other]["up"]:
                    self.deliver(radio, other, frame)
            return
        frames, size = self.counts.get((radio, node), (0, 0))
        self.counts[radio, node] = (frames + 1, size + len(frame))
        name = radio if figures["shared"] else (radio, node, 0 if figures["serial"] else frame[5])
        channel = self.channels.setdefault(name, dict(queues={}, busy=False, free=0.0))
        queue = channel["queues"].setdefault(node, deque())
        if len(queue) < 64:
            queue.append((now(), frame))
        if not channel["busy"]:
            self.begin(radio, channel)

    def begin(self, radio, channel):
        waiting, figures = [node for node, queue in channel["queues"].items() if queue], self.radios[radio]
        channel["busy"] = bool(waiting)
        if waiting:
            node = random.choice(waiting)
            queued, frame = channel["queues"][node].popleft()
            size = len(frame) - (0 if figures["serial"] else 14)
            channel["free"] = (
                max(channel["free"], queued, now() - 0.001) + figures["overhead"] + size * 8 / figures["rate"]
            )
            self.at(channel["free"], self.end, radio, channel, node, frame, size)

    def end(self, radio, channel, node, frame, size):
        figures = self.radios[radio]
        for other in figures["nodes"]:
            if other == node or not (
                figures["serial"] or frame[0] & 1 or frame[5] == self.names.index(other) + 1
            ):
                continue
            link = self.links[radio, node, other]
            if not link["up"] or size > link["mtu"] or random.random() < link["loss"]:
                continue
            if link["hold"]:
                held = self.held.setdefault((radio, node, other), [])
                held.extend([frame][: int(link["hold"]) - len(held)])
                continue
            self.at(
                now() + link["delay"] + random.random() * link["jitter"], self.deliver, radio, other, frame
            )
            if random.random() < link["repeat"]:
                self.at(
                    now() + link["delay"] + random.random() * link["repeat_after"],
                    self.deliver,
                    radio,
                    other,
                    frame,
                )
        self.begin(radio, channel)

    def carry(self):
        while True:
            timeout = max(0.0, self.events[0][0] - now()) if self.events else None
            for fd in select.select([self.pipe.fileno(), *self.ends], [], [], timeout)[0]:
                if fd == self.pipe.fileno():
                    name, words, more = self.pipe.recv()
                    self.pipe.send(getattr(self, name)(*words, **more))
                    break
                (radio, node) = self.ends[fd]
                try:
                    data = os.read(fd, 4096)
                except OSError:
                    continue
                if not self.radios[radio]["serial"]:
                    self.offer(radio, node, data)
                    continue
                *frames, self.pieces[radio, node] = (self.pieces.get((radio, node), b"") + data).split(b"\0")
                for frame in filter(None, frames):
                    self.offer(radio, node, b"\0" + frame + b"\0")
            while self.events and self.events[0][0] <= now():
                call, *words = heapq.heappop(self.events)[2]
                call(*words)


class Node:
    def __init__(self, name: str, pid: int) -> None:
        self.name, self.pid, self.dir = name, pid, FOLDER / "team" / name
        self._client = None

    def start(self) -> "Node":
        words = ["nsenter", "-t", str(self.pid), "-n", RILLE, "node", self.dir]
        self.process = subprocess.Popen(words, stderr=open(f"{self.dir}.log", "a"))
        started.append(self.process)
        need(
            self.call("status", "--patience", "20s").returncode in (0, 3),
            f"{self.name} does not start: {self.log()[-300:]}",
        )
        return self

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def ip(self, line: str) -> None:
        run(f"nsenter -t {self.pid} -n ip {line}")

    def log(self) -> str:
        return Path(f"{self.dir}.log").read_text()

    def call(self, *words: object) -> subprocess.CompletedProcess:
        return subprocess.run([RILLE, *map(str, words), "-n", self.dir], capture_output=True, text=True)

    @property
    def client(self):
        import rille

        self._client = self._client or rille.Client(self.dir)
        return self._client

    def links(self) -> dict[str, list[str]]:
        """For each teammate, the radios on which status says that its link is up."""
        return {peer.node: [link.radio for link in peer.radios] for peer in self.client.status().peers}

    def write(self, kind: str, key: str = "", size: int = 56):
        """Writes a record that starts with the time of the call."""
        return self.client.write(kind, key, struct.pack("d", now()) + os.urandom(size - 8))

    def offer(self, kind: str, key: str = "") -> None:
        """As `write`, for a script that counts a refused record among those that never come."""
        import rille

        try:
            self.write(kind, key)
        except rille.OverRate as refusal:
            print(f"{self.name} refuses a {kind}: {refusal}")

    def watch(self, kind: str) -> list:
        """A list that grows by (origin, key, written, delivered, size) for each record of a teammate's."""
        import rille

        seen, events = [], self.client.subscribe(kind)

        def follow() -> None:
            for event in events:
                if isinstance(event, rille.Record) and event.id.origin != self.name:
                    written = struct.unpack_from("d", event.payload)[0]
                    seen.append((event.id.origin, event.key, written, now(), len(event.payload)))

        background(follow)
        return seen


def background(work, *words) -> threading.Thread:
    thread = threading.Thread(target=work, args=words, daemon=True)
    thread.start()
    return thread


class Air:
    def __init__(self, *names: str) -> None:
        self.nodes, self.members, self.lock = {}, {}, threading.Lock()
        for name in names:
            holder = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            started.append(holder)
            need(holder.stdout.readline(), "no network namespace")
            self.nodes[name] = Node(name, holder.pid)
        self.pipe, theirs = multiprocessing.Pipe()

        def carry() -> None:
            self.pipe.close()
            try:
                _Carrier(theirs, {name: node.pid for name, node in self.nodes.items()}).carry()
            except EOFError:
                os._exit(0)

        started.append(multiprocessing.get_context("fork").Process(target=carry, daemon=True))
        started[-1].start()

    def ask(self, name: str, *words, **more):
        with self.lock:
            self.pipe.send((name, words, more))
            return self.pipe.recv()

    def add(self, radio: str, nodes=None, rate=1e6, shared=True, serial=False, overhead=None) -> None:
        """A radio whose interface has this name. A serial one has the devices FOLDER/RADIO-NODE."""
        self.members[radio] = list(nodes or self.nodes)
        overhead = (0.0008 if shared and not serial else 0.0) if overhead is None else overhead
        self.ask(
            "add", radio, self.members[radio], rate=rate, shared=shared, serial=serial, overhead=overhead
        )

    def set(self, radio: str, a=None, b=None, both=True, **state) -> None:
        """Changes the links from the nodes `a` to the nodes `b` (by default all), and with `both` those back."""
        group = lambda nodes: (
            self.members[radio] if nodes is None else [nodes] if isinstance(nodes, str) else nodes
        )
        pairs = {(x, y) for x in group(a) for y in group(b) if x != y}
        self.ask("set", radio, pairs | {(y, x) for x, y in pairs if both}, **state)

    def devices(self, radio: str) -> str:
        return "{ " + ", ".join(f'{node} = "{FOLDER}/{radio}-{node}"' for node in self.members[radio]) + " }"

    def init(self, radios: str, types: str = TYPES, node_lines=None, names=None) -> list[Node]:
        """Makes the team. Each node's `address` is the one that it has on the first radio."""
        tables = "".join(
            f'[[node]]\nname = "{name}"\naddress = "10.0.0.{host}"\n{(node_lines or {}).get(name, "")}\n'
            for host, name in enumerate(names or self.nodes, 1)
        )
        (FOLDER / "from.toml").write_text(f"{radios}\n{tables}{types}")
        done = subprocess.run(
            [RILLE, "init", FOLDER / "team", "--from", FOLDER / "from.toml"], capture_output=True, text=True
        )
        need(done.returncode == 0, done.stderr)
        self.warnings = done.stderr
        return list(self.nodes.values())


MESH = '[radio]\nrate_bps = 1_000_000\n[transport]\nkind = "multicast"\ninterface = "wlan0"\n'
