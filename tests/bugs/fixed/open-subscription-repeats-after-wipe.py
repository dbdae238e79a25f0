"""An open subscription gives each `latest` value and deletion once, also when its node loses its disk.

A subscriber on a has had b's tile, which has survived a deletion. a's disk is replaced, and b writes
another key. Expected: it gets only that. `--control` only restarts a.
"""

import values_lab as lab

a, b = lab.Team("ab").start()
b.client().delete("map.coarse", "old")
b.client().write("map.coarse", "old", b"x")
with a.client().subscribe("map.coarse") as tiles:
    b.client().write("map.coarse", "last", b"x")
    while tiles.next(timeout=30).key != "last":
        pass
    a.kill()
    if not lab.CONTROL:
        a.wipe()
    a.start()
    b.client().write("map.coarse", "new", b"x")
    tile = tiles.next(timeout=60)
lab.verdict(tile.key == "new", f"the subscription got {tile}")
