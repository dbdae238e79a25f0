"""No record is delivered after its expiry, even if its writer gives no `called_us`.

A client made from the `.proto` writes a record that lives for 10 s while its node is down for 12 s, and has gRPC wait for the node.
Expected: the node does not show it. `--control` gives the time of the call, as the manual asks.
"""

# Variants: --control

import time

import grpc
from rille import rille_pb2 as proto

import values_lab as lab

ORDER = '[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "10s"\n'
a, b = lab.Team("ab", lab.TYPES + ORDER).start()
a.kill()
channel = grpc.insecure_channel(f"unix://{a.dir}/rille.sock", [("grpc.default_authority", "localhost")])
called_us = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000 if lab.CONTROL else None
request = proto.WriteRequest(
    records=[proto.NewRecord(kind="order", key="drive", payload=b"go")], called_us=called_us
)
write = channel.unary_unary("/rille.v1.Node/Write").future(request.SerializeToString(), wait_for_ready=True)
time.sleep(12)
a.start()
assert not write.exception() or (not lab.CONTROL and "`called_us`" in write.details())
shown = lab.until(lambda: a.value("order", "drive"), 2)
lab.verdict(not shown, f"12 s after the call the node shows {shown}")
