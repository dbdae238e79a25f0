"""A team of real nodes with roles, on links that a script can cut."""

import socket
import subprocess
import sys
import threading
from itertools import pairwise

from lab import FOLDER, RILLE, Node

CONTROL = "--control" in sys.argv
SLOW_RADIO = """
[radios.uhf]
kind = "unicast"
rate_bps = 57_600
nodes = ["n0", "n2"]
addresses = { n0 = "127.0.0.1:7600", n2 = "127.0.0.1:7602" }
types = ["finding"]
"""
_links: set[frozenset[int]] = set()


def line(*places: int) -> None:
    """Links each of these nodes to the next, and cuts all other links."""
    global _links
    _links = set(map(frozenset, pairwise(places)))


def _radio(air: socket.socket) -> None:
    places = {}
    while True:
        data, source = air.recvfrom(2048)
        sender, to, frame = data[1], data[2], data[11:]
        places[sender] = source
        for place, address in places.items():
            if frame and to in (255, place) and frozenset((place, sender)) in _links:
                air.sendto(frame, address)


def team(*roles: str, rate_bps: int = 1_000_000, tables: str = "") -> list[Node]:
    """Its bulk `all` types are `finding` and `tile`. Its nodes are not started."""
    air = socket.socket(type=socket.SOCK_DGRAM)
    air.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    air.bind(("127.0.0.1", 0))
    threading.Thread(target=_radio, args=(air,), daemon=True).start()
    text = f'name = "t"\n[radio]\nrate_bps = {rate_bps}\n'
    text += f'[transport]\nkind = "emulated"\nshim = "127.0.0.1:{air.getsockname()[1]}"\n'
    for place, role in enumerate(roles):
        text += f'[[node]]\nname = "n{place}"\nrole = "{role}"\n'
    for name, urgency in (("finding", "mission-critical"), ("tile", "key")):
        text += f'[[type]]\nname = "{name}"\npolicy = "all"\nurgency = "{urgency}"\n'
    (FOLDER / "team.toml").write_text(text + tables)
    words = ["init", FOLDER / "team", "--from", FOLDER / "team.toml"]
    subprocess.run([RILLE, *words], check=True, stdout=subprocess.DEVNULL)
    return [Node(FOLDER / "team" / f"n{place}") for place in range(len(roles))]
