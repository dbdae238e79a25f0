"""A team of real nodes with roles, on links that a script can cut."""

import subprocess
from itertools import pairwise

from lab import (
    CONTROL,  # noqa: F401
    FOLDER,
    RILLE,
    Node,
)
from shim import Radio

SLOW_RADIO = """
[radios.uhf]
kind = "unicast"
rate_bps = 57_600
nodes = ["n0", "n2"]
addresses = { n0 = "127.0.0.1:7600", n2 = "127.0.0.1:7602" }
types = ["finding"]
"""
_radio = Radio()
_radio.split()


def line(*places: int) -> None:
    """Links each of these nodes to the next, and cuts all other links."""
    _radio.split(*pairwise(places))


def team(*roles: str, rate_bps: int = 1_000_000, tables: str = "") -> list[Node]:
    """Its bulk `all` types are `finding` and `tile`. Its nodes are not started."""
    text = f'name = "t"\n[radio]\nrate_bps = {rate_bps}\n'
    text += f'[transport]\nkind = "emulated"\nshim = "{_radio.address}"\n'
    for place, role in enumerate(roles):
        text += f'[[node]]\nname = "n{place}"\nrole = "{role}"\n'
    for name, urgency in (("finding", "mission-critical"), ("tile", "key")):
        text += f'[[type]]\nname = "{name}"\npolicy = "all"\nurgency = "{urgency}"\n'
    (FOLDER / "team.toml").write_text(text + tables)
    words = ["init", FOLDER / "team", "--from", FOLDER / "team.toml"]
    subprocess.run([RILLE, *words], check=True, stdout=subprocess.DEVNULL)
    return [Node(FOLDER / "team" / f"n{place}") for place in range(len(roles))]
