"""Small things that a competent user would put around any of the peers."""

import itertools
import struct
import subprocess
import threading
import time
from collections.abc import Callable

from hosts import INTERFACE
from node import Node
from scenario import Table


def shape(node: Node) -> None:
    """Has Linux hold this node's packets of 256 bytes or more to `shape_bps`. Smaller ones pass."""
    device, bps = f"dev {INTERFACE}", node.config["shape_bps"]
    script = [
        f"qdisc add {device} root handle 1: htb default 2",
        f"class add {device} parent 1: classid 1:1 htb rate 10mbit quantum 1514",
        f"class add {device} parent 1: classid 1:2 htb rate {bps}bit burst 1600 cburst 1600 quantum 1514",
        f"qdisc add {device} parent 1:2 pfifo limit {node.config['shape_frames']}",
        f"filter add {device} parent 1: protocol ip u32 match u16 0 0xff00 at 2 flowid 1:1",
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(script), text=True, check=True)


def repeat(node: Node, kind: Table, send: Callable[[], object]) -> None:
    """Best effort: a lost `latest` value is covered by the next. Others go five times, 70 ms apart."""

    def again() -> None:
        for _ in range(4):
            time.sleep(0.07)
            send()

    send()
    if kind["policy"] == "all":
        node.thread(again)


class BulkPieces:
    """Paces bulk records to `rate_bps`, in pieces of `chunk` (0: whole) so that a lost frame loses little."""

    HEADER = struct.Struct("!BIBB")

    def __init__(self, node: Node) -> None:
        self.node, self.numbers = node, itertools.count()
        self.partial: dict[tuple[int, int], dict[int, bytes] | None] = {}  # None once delivered
        self.next_send, self.lock = 0.0, threading.Lock()

    def send(self, payload: bytes, publish: Callable[[bytes], object], copies: int = 1) -> None:
        size, number = self.node.config["chunk"] or len(payload), next(self.numbers)
        starts = range(0, len(payload), size)
        pieces = [
            self.HEADER.pack(self.node.index, number, index, len(starts)) + payload[start : start + size]
            for index, start in enumerate(starts)
        ]
        for piece in pieces * copies:
            with self.lock:
                now = time.monotonic()
                start = max(self.next_send, now)
                self.next_send = start + len(piece) * 8 / self.node.config["rate_bps"]
            time.sleep(start - now)
            publish(piece)

    def receive(self, piece: bytes) -> None:
        origin, number, index, total = self.HEADER.unpack_from(piece)
        parts = self.partial.setdefault((origin, number), {})
        if parts is None:
            return
        parts[index] = piece[self.HEADER.size :]
        if len(parts) == total:
            self.partial[origin, number] = None
            self.node.deliver(b"".join(parts[index] for index in range(total)))
