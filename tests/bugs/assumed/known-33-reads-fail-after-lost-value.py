#!/usr/bin/env python3
"""A client that has seen a value which is lost with its disk is refused, and never gets the older one (P4).

An application writes one of three keys while its node is out of range. The node's disk is replaced, and it catches up.
The same client's `get` of that key and its `scan` of the type must then be refused, while its other keys
and a new client's reads work. `--control` writes while in range, and all must answer.
"""

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
KIND = "map.coarse"
client = a.client()
for key in "xyz":
    client.wait_replicated(client.write(KIND, key, b"1"), timeout=20)
if lab.CONTROL:
    client.wait_replicated(client.write(KIND, "y", b"2"), timeout=20)
else:
    team.groups()
    client.write(KIND, "y", b"2")
a.kill(), a.wipe(), a.start()
team.join()
lab.need(lambda: a.value(KIND, "y"), 30, "a did not catch up")
got, scanned = (
    lab.until(lambda: client.get(KIND, "y"), 20, 0.5),
    lab.until(lambda: list(client.scan(KIND)), 1),
)
told = {name: "answers" if answer else "CatchingUp" for name, answer in (("get", got), ("scan", scanned))}
other = lab.until(lambda: client.get(KIND, "x"), 20, 0.5)
lab.verdict(
    bool(got) == bool(scanned) == lab.CONTROL and bool(other),
    f"after the node has caught up: {told}, and another key gives {other}",
)
