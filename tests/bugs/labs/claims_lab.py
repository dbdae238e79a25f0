"""Teams of real nodes on loopback, with a relay that can cut and lose frames. Builds on `lab`."""

import json
import re
import time
from pathlib import Path

import lab
from lab import CONTROL, give_up, need, until  # noqa: F401
from shim import Radio

_began = time.monotonic()


def say(*words: object) -> None:
    print(f"{time.monotonic() - _began:6.1f}", *words, flush=True)


class Node(lab.Node):
    def __init__(self, directory: Path, place: int) -> None:
        super().__init__(directory)
        self.place = place

    def __int__(self) -> int:
        return self.place

    def status(self) -> dict:
        return self.json("status", "--patience", "2s")

    def voters(self) -> list[str]:
        return (self.status().get("roster") or {}).get("voters", [])

    def votes(self) -> bool:
        return bool(self.status().get("voting"))

    def ask(self, *words: object, timeout: int = 20) -> dict:
        """A claim command's answer. An error comes back as {"outcome": "error", "reason": ...}."""
        result = self.call(*words, "--json", "--timeout", f"{timeout}s", "--patience", "10s")
        lines = result.stdout.splitlines()
        return (
            json.loads(lines[-1]) if lines else {"outcome": "error", "reason": result.stderr.decode().strip()}
        )

    def edit(self, change) -> None:
        path = self.dir / "team.toml"
        path.write_text(change(path.read_text()))


def team(
    size: int, *, radio: Radio | None = None, broadcast=True, top="", types="", rate_bps=1_000_000
) -> list[Node]:
    """Nodes n0, n1, ... that are not started: unicast, or behind `radio`. `top` has lines for the file's top."""
    nodes = [Node(node.dir, place) for place, node in enumerate(lab.team(size, rate_bps))]

    def change(text: str) -> str:
        if radio:
            text = re.sub(r"(?m)^address = .*\n", "", text)
            text = re.sub(r'(?m)^kind = "unicast"', f'kind = "emulated"\nshim = "{radio.address}"', text)
            text = text.replace("\n[radio]\n", f"\n[radio]\nbroadcast = {str(broadcast).lower()}\n")
        return text.replace("\nformat = 1\n", f"\nformat = 1\n{top}\n") + "\n" + types

    master = nodes[0].dir.parent / "team.toml"
    master.write_text(change(master.read_text()))
    for node in nodes:
        node.edit(change)
    return nodes


def start(nodes: list[Node], seconds: float = 40) -> None:
    for node in nodes:
        node.start()
    need(lambda: all(node.votes() for node in nodes), seconds, "the nodes do not all vote")


def newcomer_word(by: Node, name: str) -> str:
    is_unicast = re.search(r'(?m)^kind = "unicast"', (by.dir / "team.toml").read_text())
    return f"{name}={lab._free_addresses(1)}" if is_unicast else name


def add(by: Node, *names: str) -> list[Node]:
    """Adds nodes through `by`. They are not started."""
    words = [word for name in names for word in ("--add", newcomer_word(by, name))]
    answer = by.ask("team", "change", *words, "--into", by.dir.parent, timeout=40)
    if answer.get("outcome") != "changed":
        give_up(f"team change: {answer}")
    everyone = re.findall(r'(?m)^name = "(.*)"', (by.dir / "newcomers.toml").read_text())
    founders = len(re.findall(r"(?m)^\[\[node\]\]", (by.dir / "team.toml").read_text()))
    return [Node(by.dir.parent / name, founders + everyone.index(name)) for name in names]
