"""One node's application, inside its namespace: plays its writes through an adapter, logs what arrives."""

import hashlib
import importlib
import json
import os
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

import zstandard

from hosts import INTERFACE
from scenario import Scenario, Table, address

# Records of its backlog that a node is handed, at time 0. The peers keep them in memory, and this is twice
# what the channel can carry in the `backlog` scenario. The rest is still owed.
BACKLOG_CAP = 400
# The peers do not compress, so their users would. This is the highest level that needs no extra memory.
ZSTD_LEVEL = 19


class Node:
    """What an adapter is given. It is told nothing of outages, sleeps or coming writes."""

    def __init__(self, scenario: Scenario, index: int, config: Table, folder: Path, zero: float) -> None:
        self.index, self.names, self.config, self.folder = index, scenario.names, config, folder
        self.addresses = [address(node) for node in scenario.nodes]
        self.address = self.addresses[index]
        self.types = scenario.types
        self.radio = {key: scenario.radio[key] for key in ("rate_bps", "mtu", "broadcast")}
        self.writes_anything = any(self.names[index] in load["nodes"] for load in scenario.loads)
        self._zero = zero
        self._log = os.open(folder / "events", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def deliver(self, payload: bytes) -> None:
        """Call from any thread when the system hands over a whole record."""
        is_packed = payload.startswith(zstandard.FRAME_HEADER)
        self.note("got", zstandard.decompress(payload) if is_packed else payload)

    def thread(self, target: Callable[..., object], *args: object) -> None:
        """Starts a thread whose failure ends the process, so that the run is marked."""
        threading.Thread(target=target, args=args, daemon=True).start()

    def note(self, event: str, payload: bytes, record: str = "-") -> None:
        at = time.monotonic() - self._zero
        digest = hashlib.blake2b(payload, digest_size=12).hexdigest()
        os.write(self._log, f"{event} {at:.6f} {digest} {record}\n".encode())


def die(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main(spec: Table) -> None:
    threading.excepthook = die
    if sorted(name for _, name in socket.if_nameindex()) != ["lo", INTERFACE]:
        raise SystemExit("adapters run only inside the rig's namespaces")
    scenario, zero = Scenario(Path(spec["scenario"]), spec["seed"], spec["duration"]), spec["zero"]
    node = Node(scenario, spec["index"], spec["config"], Path.cwd(), zero)
    writes = scenario.writes(node.index)
    backlog = [write for write in writes if write.backlog]
    writes = backlog[:BACKLOG_CAP] + [write for write in writes if not write.backlog]
    adapter = importlib.import_module(f"adapters.{spec['system']}").Adapter(node)

    def sleep_until(at: float) -> None:
        time.sleep(max(0, zero + at - time.monotonic()))

    def play(kind: Table) -> None:
        for write in writes:
            if write.type == kind["name"]:
                payload = scenario.payload(write)
                sleep_until(write.at)
                node.note("put", payload, write.id)
                if write.cells and not spec["system"].startswith("rille"):
                    payload = zstandard.compress(payload, ZSTD_LEVEL)
                adapter.write(kind, write.key, payload)

    node.note("ready", b"")
    for kind in scenario.types.values():  # a thread each, so that a blocked bulk write holds up no warning
        node.thread(play, kind)
    sleep_until(scenario.duration + 5)
    os.killpg(0, signal.SIGKILL)  # the driver is gone: end this node's own process group


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
