#!/usr/bin/env python3
"""Of two writes whose writers had not seen each other's, the later by the wall clock wins.

Out of range and with right clocks, a writes 20,000 time-sensitive keys at once, and then an order. b writes the order's key as
soon as that is saved. b's value must win. `--control` leaves the burst out.
"""

import time

import rille

import values_lab as lab

TYPE = (
    '[[type]]\nname = "{}"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "{}"\nmax_rate = 20000\n'
)
team = lab.Team(
    "ab", lab.TYPES + TYPE.format("blip", "1s") + TYPE.format("order", "100s"), rate_bps=20_000_000
)
a, b = team.start()
team.groups()
time.sleep(8)


def accepted(client: rille.Client, records: list) -> list:
    """A fast host reaches the limit of the air."""
    while True:
        try:
            return client.write_batch(records)
        except rille.OverRate:
            time.sleep(0.02)


with a.client() as client:
    for batch in range(0 if lab.CONTROL else 20):
        accepted(client, [("blip", f"{batch}/{n}", b"") for n in range(1000)])
    (earlier,) = accepted(client, [("order", "team", b"go")])
time.sleep(0.05)
later = b.client().write("order", "team", b"stop")
time.sleep(2)
team.join()
lab.need(
    lambda: len(a.client().get_each_origin("order", "team").records) == 2, 60, "b's value did not reach a"
)
winner = a.value("order", "team")
lab.verdict(
    winner == b"stop",
    f"versions {earlier.version} on a and then {later.version} on b; the winner is {winner}",
)
