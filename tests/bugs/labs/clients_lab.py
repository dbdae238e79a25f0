"""Shared by the clients' cases.

The bridge's cases import `connectors_lab` after this. They need root, and the ROS of `tests/ros/install` or $RILLE_ROS.
"""

import os
import subprocess
from pathlib import Path

import lab
from lab import CONTROL, until  # noqa: F401

SOURCE = Path(__file__).resolve().parents[3]


def need(test, what: str, seconds: float = 30) -> None:
    lab.need(test, seconds, what)


def team(size: int, rate_bps: int = 1_000_000) -> list:
    """Nodes n0, n1, ... that run and have met."""
    nodes = [node.start() for node in lab.team(size, rate_bps)]
    need(lambda: all(node.json("status").get("in_step") for node in nodes), "the nodes meet")
    return nodes


def build(name: str, code: str) -> Path:
    """Compiles a C (.c) or C++ (.cc) program against the librille.so beside $RILLE."""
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
