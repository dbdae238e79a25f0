"""A broadcast radio between hosts that have only unicast, behind the `emulated` transport.

Each host passes its node's frames to all the others. It lets frames through one at a time, its node's own
included, so every listener has one channel of the team's rate.
"""

import random
import select
import socket
import time
from collections import deque

from .radio import HEADER_BYTES, LOSS, airtime

_LONGEST_QUEUE = 2.0
"""Seconds of air. Later frames are dropped."""
_FROZEN = 0.3


def serve(peers: list[str], port: int, rate: int) -> None:
    """Meets the node on `port` of the loopback address, and the other hosts on the next port."""
    inner, outer = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    inner.bind(("127.0.0.1", port))
    outer.bind(("0.0.0.0", port + 1))
    on_air: deque[tuple[float, bytes]] = deque()
    node, free_at = None, 0.0
    while True:
        since = time.monotonic()
        wait = max(0.0, on_air[0][0] - since) if on_air else _FROZEN / 2
        readable = select.select([inner, outer], [], [], wait)[0]
        if time.monotonic() > since + wait + _FROZEN:
            # The air has not waited for a frozen host, so it must not replay what the kernel has kept.
            while select.select([outer], [], [], 0)[0]:
                outer.recv(2048)
            continue
        for ready in readable:
            frame, sender = ready.recvfrom(2048)
            if ready is inner:
                node, frame = sender, frame[HEADER_BYTES:]
            if not frame or free_at > time.monotonic() + _LONGEST_QUEUE:
                continue
            free_at = max(free_at, time.monotonic()) + airtime(frame, rate)
            if ready is inner:
                for peer in peers:
                    outer.sendto(frame, (peer, port + 1))
            elif random.random() > LOSS:
                on_air.append((free_at, frame))
        while on_air and on_air[0][0] <= time.monotonic():
            frame = on_air.popleft()[1]
            if node:
                inner.sendto(frame, node)
