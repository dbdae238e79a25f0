"""Model-written. A node's memory does not grow with what a generated client has yet to read (limits.md, other-clients.md).

A program opens 4,000 calls of `Get` over gRPC, for tiles of 200 kB, and is frozen for two seconds meanwhile.
Expected: it gets every tile, and the node's memory stays small. --control: it opens 40.
"""

import os
import signal
import subprocess

import grpc
import rille
from rille import rille_pb2 as proto

import lab
from clients_lab import CONTROL

node = lab.team(2)[0].start()
for key in range(20):
    rille.Client(node.dir).write("map.coarse", str(key), os.urandom(200_000))
channel = grpc.insecure_channel(
    f"unix:{node.dir}/rille.sock", options=[("grpc.default_authority", "localhost")]
)
service = proto.DESCRIPTOR.services_by_name["Node"].full_name
get = channel.unary_unary(f"/{service}/Get", proto.GetRequest.SerializeToString, len)
requests = [proto.GetRequest(kind="map.coarse", key=str(key % 20)) for key in range(40 if CONTROL else 4000)]
get(requests[0])
before = node.peak_mb()
node.process.send_signal(signal.SIGSTOP)
reads = [get.future(request) for request in requests]
subprocess.run(["sh", "-c", f"kill -STOP $PPID; kill -CONT {node.process.pid}; sleep 2; kill -CONT $PPID"])
whole = sum(read.result(120) > 200_000 for read in reads)
lab.verdict(
    whole == len(reads) and node.peak_mb() < before + 150,
    f"{whole} tiles came, and the node's memory has gone from {before} MB to {node.peak_mb()} MB",
)
