#!/usr/bin/env python3
"""Of two writes whose writers had not seen each other's, the later by the wall clock wins.

Out of range and with right clocks, a rewrites a key 6,000 times, in batches. Half a second after its last receipt, b writes
the key. b's value must win. `--control` has a write it only once.
"""

import time

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
team.groups()
with a.client() as client:
    for _ in range(1 if lab.CONTROL else 3):
        earlier = client.write_batch([("map.coarse", "order", b"go")] * (1 if lab.CONTROL else 2000))[-1]
time.sleep(0.5)
later = b.client().write("map.coarse", "order", b"stop")
team.join()
lab.need(
    lambda: len(a.client().get_each_origin("map.coarse", "order").records) == 2,
    60,
    "b's value did not reach a",
)
winner = a.value("map.coarse", "order")
lab.verdict(
    winner == b"stop",
    f"versions {earlier.version} on a and then {later.version} on b; the winner is {winner}",
)
