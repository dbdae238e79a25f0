"""NORM (RFC 5740) through libnorm: one multicast stream for bulk, plain UDP multicast for urgent records."""

import ctypes
import itertools
import queue
import select
import socket
import struct
import time
from ctypes import c_bool, c_double, c_int, c_int64, c_uint, c_void_p

from adapters.common import repeat
from hosts import INTERFACE
from node import Node
from scenario import Table, is_urgent

RX_OBJECT_UPDATED, SYNC_STREAM, PROBE_NONE, FLUSH_ACTIVE = 19, 1, 0, 2
MB = 1 << 20
SEGMENT_BYTES = 1424
GREETING = b"\0"
library = ctypes.CDLL("libnorm.so.1")


class Event(ctypes.Structure):
    _fields_ = [("type", c_int), ("session", c_void_p), ("sender", c_void_p), ("object", c_void_p)]


def norm(name: str, *args: object, returns: type | None = None) -> int:
    function = getattr(library, "Norm" + name)
    function.restype = returns
    return function(*args) or 0


def require(name: str, *args: object) -> None:
    if not norm(name, *args, returns=c_bool):
        raise RuntimeError(f"Norm{name} failed")


class UrgentUdp:
    """Time-sensitive records as plain UDP multicast."""

    GROUP, HEADER = ("239.77.0.1", 7700), struct.Struct("!BHI")

    def __init__(self, node: Node) -> None:
        self.node, self.numbers = node, itertools.count()
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(self.GROUP)
        membership = socket.inet_aton(self.GROUP[0]) + socket.inet_aton(node.address)
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        node.thread(self.listen)

    def write(self, kind: Table, key: int, payload: bytes) -> None:
        header = self.HEADER.pack(list(self.node.types).index(kind["name"]), key, next(self.numbers))
        repeat(self.node, kind, lambda: self.socket.sendto(header + payload, self.GROUP))

    def listen(self) -> None:
        while True:
            self.node.deliver(self.socket.recv(65536)[self.HEADER.size :])


class Adapter:
    def __init__(self, node: Node) -> None:
        self.node, self.urgent = node, UrgentUdp(node)
        self.waiting = queue.PriorityQueue[tuple[tuple[int, int], int, bytes]]()
        self.order = itertools.count()
        self.unread: dict[int, bytearray] = {}  # by sender's stream
        self.instance = c_void_p(norm("CreateInstance", c_bool(False), returns=c_void_p))
        endpoint = b"239.77.0.2", c_uint(7701), c_uint(node.index + 1)
        session = c_void_p(norm("CreateSession", self.instance, *endpoint, returns=c_void_p))
        norm("SetMulticastInterface", session, INTERFACE.encode())
        norm("SetDefaultSyncPolicy", session, c_int(SYNC_STREAM))
        norm("SetDefaultRxRobustFactor", session, c_int(-1))  # never give up on a silent sender
        norm("SetDefaultRepairBoundary", session, c_int(0))
        norm("SetRxCacheLimit", session, c_uint(16384))
        require("StartReceiver", session, c_uint(16 * MB))
        if node.writes_anything:
            self.start_sender(session, node.config)
        node.thread(self.loop)

    def start_sender(self, session: c_void_p, config: Table) -> None:
        norm("SetTxRate", session, c_double(config["rate_bps"]))
        norm("SetGrttProbingMode", session, c_int(PROBE_NONE))
        norm("SetGrttEstimate", session, c_double(config["grtt"]))
        norm("SetGrttMax", session, c_double(1))
        norm("SetBackoffFactor", session, c_double(config["backoff"]))
        norm("SetGroupSize", session, c_uint(10))
        norm("SetTxRobustFactor", session, c_int(20))
        norm("SetFlowControl", session, c_double(0))
        norm("SetTxCacheBounds", session, c_int64(2048 * MB), c_uint(16384), c_uint(16384))
        require(
            "StartSender",
            session,
            *map(c_uint, (1, 32 * MB, SEGMENT_BYTES, config["block"], config["parity"], 0)),
        )
        norm("SetAutoParity", session, c_uint(config["auto_parity"]))
        self.stream = c_void_p(
            norm("StreamOpen", session, c_uint(16 * MB), None, c_uint(0), returns=c_void_p)
        )
        self.waiting.put(((0, 0), next(self.order), GREETING))  # receivers synchronise during the warm-up

    def write(self, kind: Table, key: int, payload: bytes) -> None:
        if kind["policy"] == "none":
            return
        if is_urgent(kind):
            self.urgent.write(kind, key, payload)
        else:
            rank = (
                (kind["urgency"] == "key", -kind.get("priority", 0)) if self.node.config["feed"] else (0, 0)
            )
            self.waiting.put((rank, next(self.order), payload))

    def send(self, payload: bytes) -> None:
        data = len(payload).to_bytes(4) + payload
        if norm("StreamWrite", self.stream, data, c_uint(len(data)), returns=c_uint) != len(data):
            raise RuntimeError("NORM's stream buffer is full")
        if self.waiting.empty():
            norm("StreamFlush", self.stream, c_bool(True), c_int(FLUSH_ACTIVE))

    def read(self, stream: int) -> None:
        data, buffer = self.unread.setdefault(stream, bytearray()), ctypes.create_string_buffer(65536)
        size = c_uint(1)
        while size.value:
            size = c_uint(len(buffer))
            require("StreamRead", c_void_p(stream), buffer, ctypes.byref(size))
            data += ctypes.string_at(buffer, size.value)
        while len(data) >= 4 and len(data) >= (end := 4 + int.from_bytes(data[:4])):
            if (payload := bytes(data[4:end])) != GREETING:
                self.node.deliver(payload)
            del data[:end]

    def loop(self) -> None:
        descriptor, event, next_feed = norm("GetDescriptor", self.instance, returns=c_int), Event(), 0.0
        while True:
            while not self.waiting.empty() and time.monotonic() >= next_feed:
                payload = self.waiting.get()[2]
                self.send(payload)
                if feed := self.node.config["feed"]:
                    next_feed = time.monotonic() + len(payload) / feed
            if (
                select.select([descriptor], [], [], 0.05)[0]
                and norm("GetNextEvent", self.instance, ctypes.byref(event), c_bool(False), returns=c_bool)
                and event.type == RX_OBJECT_UPDATED
            ):
                self.read(event.object)
