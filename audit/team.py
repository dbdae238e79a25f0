"""The audited team: one type for each pair of policy and urgency."""

import subprocess
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

EXPIRY = 2.0
URGENT_MAX_BYTES = 600
URGENT_MAX_RATE = 30
MAX_RECORD_BYTES = 16 << 20
DISK_FAULTS = 2
MIN_NODES = 6
"""With fewer, a team that has retired one node cannot recover from a restart of all the others."""

POLICIES = ("all", "latest", "none")
URGENCIES = ("time-sensitive", "mission-critical", "key")
KINDS = [f"{policy}.{urgency}" for policy in POLICIES for urgency in URGENCIES]


def policy(kind: str) -> str:
    return kind.partition(".")[0]


def is_urgent(kind: str) -> bool:
    return kind.endswith("time-sensitive")


def pace(kind: str) -> str:
    return "time-sensitive" if is_urgent(kind) else "bulk"


URGENT = [kind for kind in KINDS if is_urgent(kind)]
BULK = [kind for kind in KINDS if not is_urgent(kind)]


@dataclass(frozen=True)
class Team:
    """What an application learns from its node's directory."""

    me: str
    nodes: list[str]
    addresses: dict[str, str]
    budget: int

    @staticmethod
    def of(directory: Path) -> "Team":
        file = tomllib.loads((directory / "team.toml").read_text())
        return Team(
            me=(directory / "node.name").read_text().strip(),
            nodes=[node["name"] for node in file["node"]],
            addresses={node["name"]: node["address"] for node in file["node"] if "address" in node},
            budget=file["disk_budget"],
        )


def create(binary: Path, directory: Path, members: list[str], transport: str, rate: int, budget: int) -> None:
    """Makes the team with `rille init`. `members` holds the rest of each node's table."""
    lines = ['name = "audit"', f"disk_faults = {DISK_FAULTS}", f"disk_budget = {budget}"]
    lines += ["[radio]", f"rate_bps = {rate}", transport]
    for index, member in enumerate(members):
        lines += ["[[node]]", f'name = "rover-{index}"', member]
    for kind in KINDS:
        lines += ["[[type]]", f'name = "{kind}"', f'policy = "{policy(kind)}"']
        lines.append(f'urgency = "{kind.partition(".")[2]}"')
        if is_urgent(kind):
            lines.append(f'expiry = "{EXPIRY:.0f}s"')
            lines += [f"max_bytes = {URGENT_MAX_BYTES}", f"max_rate = {URGENT_MAX_RATE}"]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(*lines, sep="\n", file=file, flush=True)
        subprocess.run(
            [binary.absolute(), "init", directory, "--from", file.name], check=True, stdout=subprocess.DEVNULL
        )


def without_transport(team_file: str) -> str:
    """The same team file for a node that must neither speak nor listen."""
    before, _, rest = team_file.partition("[transport]")
    return before + rest[rest.index("[[node]]") :]
