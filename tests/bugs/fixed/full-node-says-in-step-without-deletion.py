#!/usr/bin/env python3
"""`in_step` turns false within seconds if a neighbour has a deletion that the node lacks. A full disk takes the deletion of a key that it holds.

Two nodes stay in range, with no fault. n0 writes 15 values of 100 kB and then some thousands of small keys, which fill n1's 4 MiB. n0 deletes
the 15, which would free 1.5 MB. n1 never takes the deletions, and goes on giving the deleted values with `in_step` true. Where exactly n1 stops
varies, so up to four teams are tried.
--control: no small keys, so that n1 has room.
"""

import os
import time

from store_lab import CONTROL, MIB, Team, verdict

for keys in [0] if CONTROL else [12_000, 11_000, 13_000, 11_500]:
    team = Team(
        2, {"map": {"policy": "latest", "urgency": "mission-critical"}}, rate=8_000_000, budget=4 * MIB
    )
    team.edit(["n0"], budget=64 * MIB)
    team.start(*team.names)
    time.sleep(11)
    writer, reader = team.client("n0"), team.client("n1")
    writer.wait_replicated(
        [writer.write("map", f"big{number}", os.urandom(100_000)) for number in range(15)][-1], timeout=60
    )
    writer.write_batch([("map", f"key/{number:06}", b"x") for number in range(keys)])
    time.sleep(10)
    for number in range(15):
        writer.delete("map", f"big{number}")
    deleted, wrong = time.monotonic(), 0
    while (value := reader.get("map", "big0")).record and time.monotonic() < deleted + 40:
        wrong = time.monotonic() - deleted if value.in_step else wrong
        time.sleep(0.2)
    print(f"{keys} keys: the value is {'still there' if value.record else 'gone'}, in_step {value.in_step}")
    if wrong > 20:
        break
    team.end()
verdict(
    wrong <= 20,
    f"n1 gave a deleted value with in_step true until {wrong:.0f} s after its neighbour's deletion (watched for 40 s)",
)
