"""A radio of the audit's own, which speaks the header of the `emulated` transport."""

import heapq
import multiprocessing
import random
import select
import socket
import time
from itertools import count

UP, DOWN, HELD = range(3)
"""A held link keeps its frames, and delivers them when it is up again."""

HEADER_BYTES = 11
_IP_AND_UDP_BYTES = 28
_EVERYONE = 255
_QUEUE_FRAMES = 64
_HELD_FRAMES = 500
LOSS = 0.05
_DUPLICATION = 0.01


def airtime(frame: bytes, rate: int) -> float:
    return 8 * (len(frame) + _IP_AND_UDP_BYTES) / rate


class Radio:
    """Runs in a process of its own, so that the audit's other work does not delay frames."""

    def __init__(self, nodes: int, rate: int, fast_rate: int | None) -> None:
        self._nodes = nodes
        self._rate = rate
        self._direct_rate = fast_rate or rate
        self._links = multiprocessing.RawArray("b", nodes * nodes)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.bind(("127.0.0.1", 0))
        self.port: int = self._socket.getsockname()[1]
        multiprocessing.get_context("fork").Process(target=self._serve, daemon=True).start()

    def set_link(self, sender: int, listener: int, state: int) -> None:
        self._links[sender * self._nodes + listener] = state

    def _serve(self) -> None:
        self._addresses: dict[int, tuple[str, int]] = {}
        self._held: dict[tuple[int, int], list[bytes]] = {}
        on_air: list[tuple[float, int, bytes]] = []
        queued, free_at, order = [0] * self._nodes, 0.0, count()
        parent = multiprocessing.parent_process()
        while parent and parent.is_alive():
            wait = max(0.0, on_air[0][0] - time.monotonic()) if on_air else 0.1
            if select.select([self._socket], [], [], wait)[0]:
                datagram, address = self._socket.recvfrom(2048)
                sender = datagram[1]
                self._addresses[sender] = address
                if len(datagram) > HEADER_BYTES and queued[sender] < _QUEUE_FRAMES:
                    queued[sender] += 1
                    rate = self._rate if datagram[2] == _EVERYONE else self._direct_rate
                    free_at = max(free_at, time.monotonic()) + airtime(datagram[HEADER_BYTES:], rate)
                    heapq.heappush(on_air, (free_at, next(order), datagram))
            while on_air and on_air[0][0] <= time.monotonic():
                datagram = heapq.heappop(on_air)[2]
                queued[datagram[1]] -= 1
                self._spread(datagram[1], datagram[2], datagram[HEADER_BYTES:])

    def _spread(self, sender: int, addressee: int, frame: bytes) -> None:
        for listener, address in self._addresses.items():
            if listener == sender or addressee not in (listener, _EVERYONE):
                continue
            state, luck = self._links[sender * self._nodes + listener], random.random()
            held = self._held.setdefault((sender, listener), [])
            if state == HELD and len(held) < _HELD_FRAMES:
                held.append(frame)
            elif state == UP:
                copies = 0 if luck < LOSS else 2 if luck > 1 - _DUPLICATION else 1
                for each in held + [frame] * copies:
                    self._socket.sendto(each, address)
                held.clear()
