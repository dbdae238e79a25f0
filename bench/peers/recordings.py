"""The map tiles that a rover would write on a recorded drive."""

import functools
import struct
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
HEAD = struct.Struct("<dBI")

# The arguments of tiles.py for each of Team Kestrel's maps. With zstd they come to about the bytes of its scenarios.
MAPS = {
    "map.coarse": "percent --period 10",
    "map.medium": "height-f32 --period 10 --resolution 0.25",
    "map.fine": "height-u16 --period 10",
}


class Tile(NamedTuple):
    at: float
    key: int
    cells: bytes


@functools.cache
def tiles(arguments: str) -> list[Tile]:
    """What tiles.py writes. That takes a while, so it is kept in out/."""
    path = HERE / "out/maps" / arguments.replace(" ", "_")
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
            program = HERE.parent / "maps/tiles.py"
            subprocess.run([sys.executable, program, *arguments.split(), draft.name], check=True)
        Path(draft.name).rename(path)
    keys: dict[bytes, int] = {}
    found = []
    with path.open("rb") as file:
        while head := file.read(HEAD.size):
            at, key_bytes, cell_bytes = HEAD.unpack(head)
            found.append(Tile(at, keys.setdefault(file.read(key_bytes), len(keys)), file.read(cell_bytes)))
    return found
