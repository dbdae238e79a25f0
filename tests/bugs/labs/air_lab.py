"""Nodes in network namespaces of their own, joined by one channel on which each link has its own rate."""

import contextlib
import fcntl
import os
import random
import select
import struct
import subprocess
import threading
import time
from collections import deque

from lab import FOLDER, RILLE, Node, started

TUNSETIFF = 0x400454CA
TAP_WITHOUT_INFO = 0x1002
ETHERNET_BYTES = 14
QUEUE_FRAMES = 64
# The seconds of a late wake-up that are made up for. More would bunch frames, as jitter does.
SLACK = 0.001
# Bits a second, and the seconds that each frame takes beside its bytes.
Speed = tuple[float, float]
SLOW: Speed = (1e6, 0.0008)


def run(line: str) -> None:
    subprocess.run(line.split(), check=True, stdout=subprocess.DEVNULL)


def namespace() -> int:
    """The id of a process that holds a new one."""
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec sleep 300"], stdout=subprocess.PIPE
    )
    started.append(holder)
    assert holder.stdout and holder.stdout.readline()
    return holder.pid


class Air:
    """Carries one frame at a time, from a sender drawn at random. Host N, from 1 on, has 10.0.0.N on its `wlan0`."""

    def __init__(self, hosts: int) -> None:
        # For unicast between two hosts. All else is slow.
        self.speeds: dict[frozenset[int], Speed] = {}
        self.most_queued_bytes = 0
        self.pids = [namespace() for _ in range(hosts)]
        self.hosts = {self._tap(host, pid): host for host, pid in enumerate(self.pids, 1)}
        threading.Thread(target=self._carry_until_exit, daemon=True).start()

    def start(self, team: str, *names: str) -> list[Node]:
        """Starts these nodes of a team file, one on each host."""
        (FOLDER / "from.toml").write_text(team)
        run(f"{RILLE} init {FOLDER}/team --from {FOLDER}/from.toml")
        return [
            Node(FOLDER / "team" / name).start("nsenter", "-t", str(pid), "-n")
            for name, pid in zip(names, self.pids, strict=False)
        ]

    @staticmethod
    def _tap(host: int, pid: int) -> int:
        tap = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", b"wlan0", TAP_WITHOUT_INFO))
        run(f"ip link set wlan0 address 02:00:00:00:00:{host:02x} netns {pid}")
        run(f"nsenter -t {pid} -n ip addr add 10.0.0.{host}/24 dev wlan0")
        run(f"nsenter -t {pid} -n ip link set wlan0 up")
        return tap

    def _carry_until_exit(self) -> None:
        # The devices go with their namespaces.
        with contextlib.suppress(OSError):
            self._carry()

    def _carry(self) -> None:
        queues: dict[int, deque[tuple[float, bytes]]] = {tap: deque() for tap in self.hosts}
        sender, end = None, 0.0
        while True:
            timeout = None if sender is None else max(0.0, end - time.monotonic())
            for tap in select.select(list(queues), [], [], timeout)[0]:
                frame = os.read(tap, 2000)
                if len(queues[tap]) < QUEUE_FRAMES:
                    queues[tap].append((time.monotonic(), frame))
                self.most_queued_bytes = max(self.most_queued_bytes, sum(len(it) for _, it in queues[tap]))
            if sender is not None and end <= time.monotonic():
                _, frame = queues[sender].popleft()
                for tap in queues.keys() - {sender}:
                    os.write(tap, frame)
                sender = None
            if sender is None and (waiting := [tap for tap in queues if queues[tap]]):
                sender = random.choice(waiting)
                queued, frame = queues[sender][0]
                is_for_all = frame[0] & 1
                link = frozenset(() if is_for_all else (self.hosts[sender], frame[5]))
                rate, overhead = self.speeds.get(link, SLOW)
                end = (
                    max(end, queued, time.monotonic() - SLACK)
                    + overhead
                    + (len(frame) - ETHERNET_BYTES) * 8 / rate
                )


def received(node: Node) -> int:
    """The new bytes of key and mission-critical records that have reached it."""
    return int(node.json("status")["counters"]["bulk_useful"])
