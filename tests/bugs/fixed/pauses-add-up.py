#!/usr/bin/env python3
"""A saved warning of a `.proto` client is delivered, however often its node pauses (P3).

n0 is stopped for 0.9 s and runs for 0.1 s, 20 times. In each run a client writes a warning without `called_us`, and again with it if that is
refused. Warnings live 10 s. Expected: n1 gets each once. `--control`: the client gives `called_us` at once.
"""

import signal
import sys
import threading
import time

import grpc
import rille
from rille import rille_pb2 as proto

from lab import leave
from store_lab import Team, now

team = Team(2, {"warning": dict(policy="all", urgency="time-sensitive", expiry="10s")})
got, took = [], []


def stutter():
    for _ in range(20):
        team.process["n0"].send_signal(signal.SIGSTOP), time.sleep(0.9)
        team.process["n0"].send_signal(signal.SIGCONT), time.sleep(0.1)


try:
    team.start("n0", "n1", wait=False)
    n0 = rille.Client(team.dir("n0"))
    assert n0.wait_replicated(n0.write("warning", "", b"hello"), timeout=20)
    events = rille.Client(team.dir("n1")).subscribe("warning")
    threading.Thread(
        target=lambda: [got.append(it.payload) for it in events if isinstance(it, rille.Record)], daemon=True
    ).start()
    channel = grpc.insecure_channel(
        f"unix:{team.dir('n0')}/rille.sock", options=[("grpc.default_authority", "localhost")]
    )
    write = channel.unary_unary(
        f"/{proto.DESCRIPTOR.services_by_name['Node'].full_name}/Write", proto.WriteRequest.SerializeToString
    )
    grpc.channel_ready_future(channel).result(10)
    (thread := threading.Thread(target=stutter)).start()
    while thread.is_alive():
        called = now()
        record = proto.NewRecord(kind="warning", payload=b"%d" % len(took))
        timed = proto.WriteRequest(records=[record], called_us=int(called * 1e6))
        try:
            write(timed if "--control" in sys.argv else proto.WriteRequest(records=[record]))
        except grpc.RpcError as error:
            assert error.code() == grpc.StatusCode.INVALID_ARGUMENT and "`called_us`" in error.details()
            write(timed)
        took.append(now() - called)
        time.sleep(0.5)
    time.sleep(4)
    assert max(took) < 3, took
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
lost = [n for n in range(len(took)) if got.count(b"%d" % n) != 1]
leave(
    int(bool(lost)),
    f"{len(took)} warnings were saved, each within {max(took):.1f} s of its call; n1 did not get exactly once {lost}",
)
