"""No record is delivered after its expiry (P5), even if its writer gives no `called_us` and the node is frozen briefly.

A connected client made from the `.proto` writes a record that lives for 200 ms while its node is frozen for 250 ms. The request
waits in the node's socket, not in the client. Expected: no subscriber gets it. `--control` gives the time of the call.
"""

# Variants: --control

import signal
import time

import grpc
import rille
from rille import rille_pb2 as proto

import values_lab as lab

ORDER = '[[type]]\nname = "order"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "200ms"\n'
a, b = lab.Team("ab", lab.TYPES + ORDER).start()
channel = grpc.insecure_channel(f"unix://{a.dir}/rille.sock", [("grpc.default_authority", "localhost")])
grpc.channel_ready_future(channel).result()
write, events, ages = channel.unary_unary("/rille.v1.Node/Write"), b.client().subscribe("order"), []
for turn in range(10):
    time.sleep(turn * 0.037)
    a.process.send_signal(signal.SIGSTOP)
    time.sleep(0.01)
    called = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000
    request = proto.WriteRequest(
        records=[proto.NewRecord(kind="order", payload=b"go")], called_us=called if lab.CONTROL else None
    )
    answer = write.future(request.SerializeToString())
    time.sleep(0.25)
    a.process.send_signal(signal.SIGCONT)
    assert not answer.exception() or (not lab.CONTROL and "`called_us`" in answer.details())
    ages += [event for event in lab.drain(events) if isinstance(event, rille.Record)]
lab.verdict(not ages, f"a subscriber got {len(ages)} of 10 records, each over 250 ms old")
