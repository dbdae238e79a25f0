"""The far end of the `emulated` transport: radios whose links a script can cut. Nodes go by their places in the team."""

import contextlib
import ctypes
import heapq
import mmap
import os
import random
import select
import socket
import subprocess
import sys
import threading
import time
from itertools import count, pairwise, permutations

PLACES = 32
# A datagram has a version, the sender, the addressee and a time before its frame.
HEADER_BYTES = 11
EVERYBODY = 255
IP_UDP_BYTES = 28


def _listen() -> tuple[socket.socket, str]:
    air = socket.socket(type=socket.SOCK_DGRAM)
    air.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    air.bind(("127.0.0.1", 0))
    return air, f"127.0.0.1:{air.getsockname()[1]}"


def _deliver(air: socket.socket, datagram: bytes, addresses: dict, passes) -> None:
    sender, to, frame = datagram[1], datagram[2], datagram[HEADER_BYTES:]
    for place, address in addresses.items():
        if frame and place != sender and to in (EVERYBODY, place) and passes(sender, place):
            with contextlib.suppress(OSError):
                air.sendto(frame, address)


class Radio:
    """Frames take no time. `linked(a, b)` says whether place b hears place a's frame of `frame_bytes`. At first all do."""

    def __init__(self) -> None:
        self._air, self.address = _listen()
        self.loss = 0.0
        self.heal()
        threading.Thread(target=self._carry, daemon=True).start()

    def heal(self) -> None:
        self.linked = lambda a, b: True

    def split(self, *groups) -> None:
        """Links the nodes within each group, and cuts all other links."""
        sets = [set(map(int, group)) for group in groups]
        self.linked = lambda a, b: any(a in group and b in group for group in sets)

    def _carry(self) -> None:
        addresses = {}
        while True:
            datagram, source = self._air.recvfrom(2048)
            addresses[datagram[1]], self.frame_bytes = source, len(datagram) - HEADER_BYTES
            _deliver(
                self._air,
                datagram,
                addresses,
                lambda a, b: self.linked(a, b) and random.random() >= self.loss,
            )


class _Shared(ctypes.Structure):
    _fields_ = [
        ("chances", ctypes.c_double * PLACES**2),
        ("delay", ctypes.c_double),
        ("sent_bytes", ctypes.c_uint64),
    ]


class Channel:
    """All frames share `rate` bits a second. A process of its own carries them, so a busy script holds none up.

    A frame is dropped if it would wait over `queue_seconds`, or behind `queue_frames` of its sender's. No link is up at first.
    """

    def __init__(self, rate: int, queue_seconds: float = 1e9, queue_frames: int = 10**9) -> None:
        from lab import started  # The carrier's process has no use for a lab.

        (air, self.address), memory = _listen(), os.memfd_create("channel")
        os.ftruncate(memory, ctypes.sizeof(_Shared))
        self.shared = _Shared.from_buffer(mmap.mmap(memory, 0))
        words = map(str, [__file__, air.fileno(), memory, rate, queue_seconds, queue_frames])
        self.process = subprocess.Popen(
            [sys.executable, *words],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=[air.fileno(), memory],
        )
        started.append(self.process)
        air.close()
        assert self.process.stdout.readline(), "the channel did not start"

    def links(self, chances: dict) -> None:
        """{(from, to): the chance that a frame passes}. Pairs that are left out hear nothing."""
        new = [0.0] * PLACES**2
        for (a, b), chance in chances.items():
            new[int(a) * PLACES + int(b)] = chance
        self.shared.chances[:] = new

    def set(self, pairs, percent: int = 100, one_way=()) -> None:
        """Only these links are up."""
        self.links(
            dict.fromkeys([*(way for pair in pairs for way in permutations(pair)), *one_way], percent / 100)
        )

    def groups(self, *groups, percent: int = 100) -> None:
        self.set([pair for group in groups for pair in permutations(group, 2)], percent)

    def line(self, *nodes, percent: int = 100) -> None:
        self.set(pairwise(nodes), percent)


def _carry(descriptor: float, memory: float, rate: float, queue_seconds: float, queue_frames: float) -> None:
    air, shared = socket.socket(fileno=int(descriptor)), _Shared.from_buffer(mmap.mmap(int(memory), 0))
    addresses, due, queued, free, order = {}, [], [0] * PLACES, 0.0, count()
    print(flush=True)
    while sys.stdin not in (
        ready := select.select(
            [air, sys.stdin], [], [], max(0, due[0][0] - time.monotonic()) if due else None
        )[0]
    ):
        if ready:
            datagram, source = air.recvfrom(4096)
            sender, size, now = datagram[1], len(datagram) - HEADER_BYTES, time.monotonic()
            addresses[sender] = source
            if size > 0 and free - now < queue_seconds and queued[sender] < queue_frames:
                queued[sender] += 1
                shared.sent_bytes += size
                free = max(free, now) + (size + IP_UDP_BYTES) * 8 / rate
                heapq.heappush(due, (free + shared.delay, next(order), datagram))
        while due and due[0][0] <= time.monotonic():
            datagram = heapq.heappop(due)[2]
            queued[datagram[1]] -= 1
            _deliver(air, datagram, addresses, lambda a, b: random.random() < shared.chances[a * PLACES + b])


if __name__ == "__main__":
    _carry(*map(float, sys.argv[1:]))
