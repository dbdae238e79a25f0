"""A stored token gives each `latest` value once (S1), also when its node loses its disk.

A subscriber on a has had b's tile. a's disk is replaced, and b writes another key. Expected: the token gets only that.
`--control` only restarts a.
"""

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
b.client().write("map.coarse", "old", b"x")
with a.client().subscribe("map.coarse") as tiles:
    tiles.next(timeout=30)
    token = tiles.token()
a.kill()
if not lab.CONTROL:
    a.wipe()
a.start()
b.client().write("map.coarse", "new", b"x")
lab.need(lambda: a.value("map.coarse", "new"), 30, "a did not catch up")
keys = [tile.key for tile in a.client().subscribe("map.coarse", token=token, follow=False)]
lab.verdict(keys == ["new"], f"the token got {keys}")
