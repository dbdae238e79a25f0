"""Shared by the clients' cases.

The bridge's cases import `connectors_lab` after this. They need root, and the ROS of `tests/ros/install` or $RILLE_ROS.
"""

import os
import random
import socket
import subprocess
import sys
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
PORTS = range(25000, 26000)


def _setup_failed(kind, error, trace) -> None:
    traceback.print_exception(kind, error, trace)
    print(f"the set-up failed: {error!r}", flush=True)
    if "lab" in sys.modules:
        sys.modules["lab"]._end()
    os._exit(2)


sys.excepthook = _setup_failed
SOURCE = Path(__file__).resolve().parents[3]


def until(test, seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.02)
    return True


def need(test, what: str, seconds: float = 30) -> None:
    if not until(test, seconds):
        raise TimeoutError(what)


def _free_addresses(count: int) -> str:
    found = []
    for port in random.sample(PORTS, len(PORTS)):
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        found.append(f"127.0.0.1:{port}")
        if len(found) == count:
            return ",".join(found)
    raise OSError("no free ports")


def team(size: int, rate_bps: int = 1_000_000) -> list:
    """Nodes n0, n1, ... that run and have met."""
    import lab

    lab._free_addresses = _free_addresses
    nodes = [node.start() for node in lab.team(size, rate_bps)]
    need(lambda: all(node.json("status").get("in_step") for node in nodes), "the nodes meet")
    return nodes


def build(name: str, code: str) -> Path:
    """Compiles a C (.c) or C++ (.cc) program against the librille.so beside $RILLE."""
    import lab

    source, library = lab.FOLDER / name, Path(lab.RILLE).parent
    source.write_text(code)
    compiler = ["c++", "-std=c++17"] if name.endswith(".cc") else ["cc"]
    flags = [f"-I{SOURCE}/crates/c/include", f"-L{library}", "-lrille", f"-Wl,-rpath,{library}", "-pthread"]
    subprocess.run([*compiler, "-O1", "-g", source, "-o", source.with_suffix(""), *flags], check=True)
    return source.with_suffix("")


def robots(size: int, topics: list[dict], rate_bps: int = 1_000_000) -> list:
    """As in `connectors_lab`, with the bridges' state in the folder that goes at exit."""
    import connectors_lab

    os.environ["XDG_STATE_HOME"] = str(connectors_lab.lab.FOLDER)
    return connectors_lab.robots(size, topics, rate_bps)
