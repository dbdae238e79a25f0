"""The Python program of worker.rs."""

import sys
import time
from pathlib import Path

import rille


def make(client: rille.Client, feature: str, kind: str, key: str, data: bytes) -> int:
    """Returns the size of the answer."""
    match feature:
        case "write":
            client.write(kind, key, data)
            return len(data)
        case "get":
            record = client.get(kind, key).record
            return len(record.payload) if record else 0
        case "scan":
            return sum(1 for _ in client.scan(kind, key))
        case "replay":
            return sum(1 for _ in client.subscribe(kind, follow=False))
        case "replicate":
            return len(data) * bool(
                client.wait_replicated(client.write(kind, key, data))
            )
        case "fetch":
            return len(client.fetch(kind, key).payload)
        case "call":
            return len(client.call(kind, "b", data))
        case "claim":
            return sum(bool(client.claim(f"{key}-{task}")) for task in range(len(data)))
        case "send":
            return client.send_file(kind, "payload", name=key, offer=True).size
        case _:
            return client.receive_file(kind, key, into="got").size


with rille.Client("a") as client:
    for feature, kind, key, _ in map(str.split, sys.stdin):
        payload, start = Path("payload").read_bytes(), time.perf_counter()
        size = make(client, feature, kind, key, payload)
        print(round((time.perf_counter() - start) * 1e6), size, flush=True)
