"""The audited team. A type is named by its policy, any special use, and its urgency."""

import subprocess
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

EXPIRY = 2.0
URGENT_MAX_BYTES = 600
URGENT_MAX_RATE = 30
FLOOD_MAX_RATE = 300
DISK_FAULTS = 2
MIN_NODES = 6
"""With fewer, a team that has lost one node cannot recover from a restart of all the others."""

POLICIES = ("all", "latest", "none")
URGENCIES = ("time-sensitive", "mission-critical", "key")
PLAIN = [f"{policy}.{urgency}" for policy in POLICIES for urgency in URGENCIES]
POSE, TILE, IMAGE = "latest.time-sensitive", "latest.key", "all.key"
FLOOD = "latest.flood.time-sensitive"
"""Has the lowest priority, and at times asks for more air than there is."""
NOTE = "latest.note.mission-critical"
"""Its keys are deleted too."""
ADDRESSED = ["all.addressed.key", "latest.addressed.key"]
RECIPIENTS = ["rover-0", "rover-1"]
KINDS = [*PLAIN, FLOOD, NOTE, *ADDRESSED]
ADDED = "added-"
"""Begins the name of each type that a revision adds."""

OBSERVER, RELAYS = "laptop", ["relay-0", "relay-1"]
GUESTS = [OBSERVER, *RELAYS]
"""A *mixed* team has these in its first places, a second radio, and the next two types."""
COMMAND, FILE = "all.command.time-sensitive", "all.file.key"
SECOND_RATE = 250_000


def policy(kind: str) -> str:
    return kind.partition(".")[0]


def is_urgent(kind: str) -> bool:
    return kind.endswith("time-sensitive")


def is_value(kind: str) -> bool:
    """Whether it is a `latest` type that does not expire."""
    return policy(kind) == "latest" and not is_urgent(kind)


def is_owed(kind: str, node: str) -> bool:
    """Whether the node is owed its teammates' records of this type."""
    return policy(kind) != "none" and (kind not in ADDRESSED or node in RECIPIENTS)


def max_rate(kind: str) -> int:
    return FLOOD_MAX_RATE if kind == FLOOD else URGENT_MAX_RATE


def pace(kind: str) -> str:
    return "time-sensitive" if is_urgent(kind) else "bulk"


def name(index: int) -> str:
    return f"rover-{index}"


URGENT = [kind for kind in KINDS if is_urgent(kind)]
BULK = [kind for kind in KINDS if not is_urgent(kind)]


@dataclass(frozen=True)
class Team:
    """What an application learns from its node's directory."""

    me: str
    founders: list[str]
    """Without the guests."""
    is_mixed: bool
    budget: int
    rate: int | str
    broadcast: bool

    @staticmethod
    def of(directory: Path) -> "Team":
        file = tomllib.loads((directory / "team.toml").read_text())
        return Team(
            me=(directory / "node.name").read_text().strip(),
            founders=[node["name"] for node in file["node"] if node["name"] not in GUESTS],
            is_mixed="radios" in file,
            budget=file["disk_budget"],
            rate=file["radio"]["rate_bps"],
            broadcast=file["radio"].get("broadcast", False),
        )


def emulated(port: int, broadcast: bool) -> str:
    """The end of the `[radio]` table, and a transport to the audit's own radio."""
    return f'broadcast = {str(broadcast).lower()}\n[transport]\nkind = "emulated"\nshim = "127.0.0.1:{port}"'


def create(
    binary: Path,
    directory: Path,
    members: list[str],
    transport: str,
    rate: int | None,
    budget: int,
    second_port: int = 0,
) -> None:
    """Makes the team with `rille init`. `members` holds the rest of each node's table.

    With the port of a second radio, the team is mixed.
    """
    lines = ['name = "audit"', f"disk_faults = {DISK_FAULTS}", f"disk_budget = {budget}"]
    lines += ["[radio]", f"rate_bps = {rate or repr('auto')}", transport]
    if second_port:
        lines += ["[radios.uhf]", 'kind = "emulated"', f'shim = "127.0.0.1:{second_port}"', "mtu = 250"]
        lines += [f"rate_bps = {SECOND_RATE}", f"types = {[COMMAND, 'all.mission-critical', NOTE]}"]
        for guest in GUESTS:
            lines += [
                "[[node]]",
                f'name = "{guest}"',
                f'role = "{"relay" if guest in RELAYS else "observer"}"',
            ]
    for index, member in enumerate(members):
        lines += ["[[node]]", f'name = "{name(index)}"', member]
    for kind in KINDS + [COMMAND, FILE] * bool(second_port):
        lines += ["[[type]]", f'name = "{kind}"', f'policy = "{policy(kind)}"']
        lines += [f'urgency = "{kind.rpartition(".")[2]}"', f"priority = {int(kind != FLOOD)}"]
        if kind in ADDRESSED:
            lines.append(f"to = {RECIPIENTS}")
        if kind == FILE:
            lines += ["files = true", f"to = {[*RECIPIENTS, OBSERVER]}"]
        if is_urgent(kind):
            lines.append(f'expiry = "{EXPIRY:.0f}s"')
            lines += [f"max_bytes = {URGENT_MAX_BYTES}", f"max_rate = {max_rate(kind)}"]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(*lines, sep="\n", file=file, flush=True)
        subprocess.run(
            [binary.absolute(), "init", directory, "--from", file.name], check=True, stdout=subprocess.DEVNULL
        )
