#!/usr/bin/env python3
"""A batch is whole or absent after a crash (W2), and connected nodes agree on a key (L3).

b writes the order "go", which lives 600 s. a is killed during a later batch of the order "stop" and 15 MiB of diagnostics.
Expected: a reads "go" if the batch is absent, and "stop" if it is whole. `--own`: a wrote "go".
`--control`: the batch's order has another key.
"""

import os
import sys
import threading
import time

import rille

import values_lab as lab

ORDER = '[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

a, b = lab.Team("ab", lab.TYPES + ORDER).start()


def written() -> int:
    return int(open(f"/proc/{a.process.pid}/io").read().split("wchar:")[1].split()[0])


def write(client, key: str) -> None:
    tiles = [rille.NewRecord("diagnostics", f"{key}/{n}", os.urandom(1 << 20)) for n in range(15)]
    try:
        client.write_batch([rille.NewRecord("order", "other" if lab.CONTROL else key, b"stop"), *tiles])
    except rille.OutcomeUnknown:
        pass


for attempt in range(5):
    key = f"drill{attempt}"
    (a if "--own" in sys.argv else b).client().write("order", key, b"go")
    lab.need(lambda: a.value("order", key) == b.value("order", key) == b"go", 10, "a node lacks go")
    before = written()
    writer = threading.Thread(target=write, args=(a.client(), key))
    writer.start()
    while written() < before + (4 << 20) and writer.is_alive():
        time.sleep(0.0005)
    a.kill()
    writer.join()
    a.start()
    time.sleep(5)
    client = a.client()
    if not any(
        getattr(it, "key", "").startswith(key) for it in client.subscribe("diagnostics", follow=False)
    ):
        break
else:
    lab.setup_failed("every batch was saved whole")
answer = client.get("order", key)
values = {node.name: node.value("order", key) for node in (a, b)}
given = [it.payload for it in lab.drain(client.subscribe("order")) if getattr(it, "key", "") == key]
lab.verdict(
    values == {"a": b"go", "b": b"go"},
    f"the batch is absent; new clients read {values}; at a in_step is {answer.in_step} and a subscription gives {given}",
)
