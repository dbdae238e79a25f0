"""Eclipse Zenoh. Urgent records have a multicast session of their own.

Bulk goes through a tree of routers over TCP, with cache and recovery, or by multicast without.
"""

import json
from pathlib import Path

import zenoh
from zenoh import CongestionControl, Locality, Priority, Reliability, ext

from adapters.common import BulkPieces, repeat, shape
from hosts import INTERFACE
from node import Node
from scenario import Table, is_urgent

HOUR_MS = 3_600_000
SETTINGS = {
    "connect/retry": {"period_init_ms": 500, "period_max_ms": 2000, "period_increase_factor": 2},
    "connect/timeout_ms": -1,
    "connect/exit_on_failure": False,
    "open/return_conditions": {"connect_scouted": False, "declares": False},
    "scouting/multicast/enabled": False,
    "scouting/gossip/enabled": False,
    "timestamping/enabled": True,
    "queries_default_timeout": 600_000,
    "transport/shared_memory/enabled": False,
    "transport/link/tx/lease": HOUR_MS,
    "transport/link/tx/batch_size": 1460,
    "transport/link/tx/threads": 1,
    "transport/link/tx/queue/congestion_control/block/wait_before_close": HOUR_MS * 1000,
    "transport/link/tx/queue/size/data": 16,
    "transport/link/tx/queue/size/real_time": 16,
    "transport/link/tcp/so_sndbuf": 2_000_000,
    "transport/multicast/join_interval": 5000,
}
# Connections outlive outages, and retry soon after one. These belong to this node's namespace alone.
TCP = {"tcp_rto_max_ms": 2000, "tcp_retries2": 255, "tcp_timestamps": 0, "tcp_congestion_control": "reno"}
BULK_QOS = {"priority": Priority.DATA, "congestion_control": CongestionControl.BLOCK}


def open_session(mode: str, listen: str, connect: list[str]) -> zenoh.Session:
    config = zenoh.Config()
    for key, value in (
        {"mode": mode, "listen/endpoints": [listen], "connect/endpoints": connect} | SETTINGS
    ).items():
        config.insert_json5(key, json.dumps(value))
    return zenoh.open(config)


class Adapter:
    def __init__(self, node: Node) -> None:
        self.node, self.pieces = node, BulkPieces(node)
        if "parent" in node.config:
            self.open_routed()
        else:
            self.open_multicast()
        self.fast = open_session("peer", f"udp/239.77.0.4:7449#iface={INTERFACE}", [])
        self.urgent_subscriber = self.fast.declare_subscriber(
            "u", self.on_urgent, allowed_origin=Locality.REMOTE
        )
        self.urgent = self.fast.declare_publisher(
            "u",
            priority=Priority.REAL_TIME,
            express=True,
            congestion_control=CongestionControl.DROP,
            reliability=Reliability.BEST_EFFORT,
        )

    def open_multicast(self) -> None:
        self.bulk = open_session("peer", f"udp/239.77.0.3:7448#iface={INTERFACE}", [])
        self.subscriber = self.bulk.declare_subscriber("b/*", self.on_bulk, allowed_origin=Locality.REMOTE)
        self.publisher = self.bulk.declare_publisher(f"b/{self.node.index}", **BULK_QOS)

    def open_routed(self) -> None:
        node = self.node
        for name, value in TCP.items():
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        shape(node)
        parent = node.addresses[node.config["parent"][node.index]]
        self.bulk = open_session(
            "router", f"tcp/{node.address}:7447", [f"tcp/{parent}:7447"] if node.index else []
        )
        self.subscriber = ext.declare_advanced_subscriber(
            self.bulk,
            "b/*",
            self.on_bulk,
            allowed_origin=Locality.REMOTE,
            history=ext.HistoryConfig(detect_late_publishers=True),
            recovery=ext.RecoveryConfig(periodic_queries=None, heartbeat=True),
        )
        replies = ext.RepliesConfig(congestion_control=CongestionControl.BLOCK, priority=Priority.DATA_LOW)
        self.publisher = ext.declare_advanced_publisher(
            self.bulk,
            f"b/{node.index}",
            **BULK_QOS,
            publisher_detection=True,
            cache=ext.CacheConfig(100_000, replies_config=replies),
            sample_miss_detection=ext.MissDetectionConfig(heartbeat=None, sporadic_heartbeat=5),
        )

    def on_urgent(self, sample: zenoh.Sample) -> None:
        self.node.deliver(sample.payload.to_bytes())

    def on_bulk(self, sample: zenoh.Sample) -> None:
        self.pieces.receive(sample.payload.to_bytes())

    def write(self, kind: Table, key: int, payload: bytes) -> None:
        if kind["policy"] == "none":
            return
        if is_urgent(kind):
            repeat(self.node, kind, lambda: self.urgent.put(payload))
        else:
            self.pieces.send(payload, self.publisher.put, self.node.config["copies"])
