"""A stored token misses no `latest` value when its node loses its disk, and repeats one only under the same version.

A subscriber on a has had b's tile. a's disk is replaced, and b writes another key. Expected: the token gets that,
and at most the same tile again. `--control` only restarts a, and allows no repeat.
"""

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
b.client().write("map.coarse", "old", b"x")
with a.client().subscribe("map.coarse") as tiles:
    old = tiles.next(timeout=30)
    token = tiles.token()
a.kill()
if not lab.CONTROL:
    a.wipe()
a.start()
b.client().write("map.coarse", "new", b"x")
lab.need(lambda: a.value("map.coarse", "new"), 30, "a did not catch up")
got = [(tile.key, tile.version) for tile in a.client().subscribe("map.coarse", token=token, follow=False)]
if not lab.CONTROL and (old.key, old.version) in got:
    got.remove((old.key, old.version))
lab.verdict([key for key, _ in got] == ["new"], f"beside one repeat, the token got {got}")
