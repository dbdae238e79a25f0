#!/usr/bin/env python3
"""No accepted load makes time-sensitive records late: what cannot be carried is thinned or refused.

One `WriteStream` updates 200 tracks at 10 Hz, within `max_rate` and on an idle radio of 20 Mbps, for 30 s. Each batch has a warning, too.
Expected: n1 gets the saved warnings before they expire. `--control`: 90 tracks.
"""

import sys
import threading
import time

import grpc
import rille
from rille import rille_pb2 as proto

from lab import leave
from store_lab import Team, now

TRACKS, BATCHES = 90 if "--control" in sys.argv else 200, 300
urgent = dict(urgency="time-sensitive", expiry="2s")
team = Team(
    2,
    {
        "track": dict(policy="latest", max_rate=4000, max_bytes=64, **urgent),
        "warning": dict(policy="all", max_rate=100, **urgent),
    },
    rate=20_000_000,
)
called, arrived, saved = {}, {}, []


def requests():
    start = now()
    for n in range(BATCHES):
        time.sleep(max(0, start + n / 10 - now()))
        records = [proto.NewRecord(kind="track", key=str(key), payload=b"%d" % n) for key in range(TRACKS)]
        called[n] = now()
        yield proto.WriteRequest(
            records=[*records, proto.NewRecord(kind="warning", payload=b"%d" % n)],
            called_us=int(called[n] * 1e6),
        )


def listen(events):
    for event in events:
        if isinstance(event, rille.Record) and event.payload.isdigit():
            arrived[int(event.payload)] = now()


try:
    team.start("n0", "n1", wait=False)
    n0 = rille.Client(team.dir("n0"))
    threading.Thread(
        target=listen, args=(rille.Client(team.dir("n1")).subscribe("warning"),), daemon=True
    ).start()
    time.sleep(3)
    channel = grpc.insecure_channel(
        f"unix:{team.dir('n0')}/rille.sock", options=[("grpc.default_authority", "localhost")]
    )
    method = f"/{proto.DESCRIPTOR.services_by_name['Node'].full_name}/WriteStream"
    replies = channel.stream_stream(
        method, proto.WriteRequest.SerializeToString, proto.WriteStreamReply.FromString
    )(requests())
    saved = [n for n, reply in enumerate(replies) if not reply.HasField("refusal")]
    time.sleep(2)
    assert len(saved) > BATCHES / 2, len(saved)
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
lost = [n for n in saved if n not in arrived]
late = [n for n in saved if n in arrived and arrived[n] - called[n] > 0.5]
leave(
    int(len(lost) > 10),
    f"of {len(saved)} saved warnings {len(late)} were late and {len(lost)} never came, from number {min(late + lost, default=None)} on",
)
