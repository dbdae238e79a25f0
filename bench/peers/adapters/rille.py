"""Rille with its default settings: a `rille node` on UDP multicast, driven through the Python client."""

import json
import os
import subprocess
import time
from pathlib import Path

import rille

from hosts import INTERFACE
from node import Node
from scenario import Table

PROGRAM = os.environ.get("RILLE", Path(__file__).resolve().parents[3] / "target/release/rille")


def team_file(node: Node) -> str:
    tables: list[tuple[str, Table]] = [
        ("[radio]", node.radio),
        ("[transport]", {"kind": "multicast", "interface": INTERFACE}),
        *(("[[node]]", {"name": name}) for name in node.names),
        *(("[[type]]", kind) for kind in node.types.values()),
    ]
    lines = []
    for heading, table in tables:
        lines += [
            heading,
            *(f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in table.items()),
        ]
    return "\n".join(lines)


def node_directory(node: Node) -> Path:
    """The first node makes the whole team, and the others wait for it."""
    team = node.folder.parent / "team"
    if node.index == 0:
        draft, source = node.folder / "team", node.folder / "team.toml"
        source.write_text(team_file(node), encoding="utf-8")
        subprocess.run([PROGRAM, "init", draft, "--from", source], check=True)
        draft.rename(team)
    while not team.exists():
        time.sleep(0.1)
    return team / node.names[node.index]


class Adapter:
    def __init__(self, node: Node) -> None:
        self.node, directory = node, node_directory(node)
        node.thread(self.serve, directory)
        self.client = rille.Client(directory)
        node.thread(self.listen, self.client.subscribe(node.types))

    def serve(self, directory: Path) -> None:
        subprocess.run([PROGRAM, "node", directory], check=True)
        raise RuntimeError("the node has stopped")

    def write(self, kind: Table, key: int, payload: bytes) -> None:
        name = f"{self.node.index}/{key}" if kind["policy"] != "all" else ""
        self.client.write(kind["name"], name, payload)

    def listen(self, subscription: rille.Subscription) -> None:
        me = self.node.names[self.node.index]
        for event in subscription:
            if isinstance(event, rille.Record) and event.id.origin != me:
                self.node.deliver(event.payload)
