#!/usr/bin/env python3
"""No two nodes hold a task at once, and a record names its origin.

m1 and m2 join a team of three. m1 claims a task and is switched off. m2 loses its log, and its newcomers.toml is written by hand
with m2 alone (`--swap`: with m2 before m1). Once its status says that it has m1's place, it claims the task and writes a record.
Expected: no grant, and no record in m1's name. `--control` writes the list by hand in the right order.
With `--early` m2 writes a record before it meets the team. With `--checksum` the list has one that fits, so that m2 starts.
"""
# Variants: --checksum, --early

import sys
import zlib

import claims_lab as c
import lab
from operator_lab import events, last_words, start

radio = c.Radio()
nodes = a, b, d = c.team(3, radio=radio)
c.start(nodes)
m1, m2 = c.add(a, "m1", "m2")
c.start([m1, m2])
first = m1.ask("claim", "site")
assert first["outcome"] == "granted"
m1.stop()
m2.stop()
m2.wipe()
order = ["m1", "m2"] if c.CONTROL else ["m2", "m1"] if "--swap" in sys.argv else ["m2"]
checksum = zlib.crc32("".join(f"{name} \n" for name in order).encode())
head = f"checksum = {checksum}\n" if "--checksum" in sys.argv else ""
(m2.dir / "newcomers.toml").write_text(head + "".join(f'[[node]]\nname = "{name}"\n' for name in order))
EARLY = "--early" in sys.argv
if EARLY:
    radio.split(nodes)
if not start(m2):
    assert not (head and "has been edited" in last_words(m2, 2)), "the checksum does not fit"
    lab.verdict(True, "m2 refuses to start")
if EARLY:
    m2.call("put", "finding", "early", data=b"x")
    radio.heal()
c.until(m2.votes, 20)
told = c.until(lambda: [each for each in m2.status().get("problems", []) if "place of" in str(each)], 3)
second = m2.ask("claim", "site", timeout=10)
m2.call("put", "finding", "by-m2", data=b"x")
origins = c.until(lambda: [each.get("origin") for each in events(a, "finding")], 10)
lab.verdict(
    second.get("outcome") != "granted" and "m1" not in origins,
    f"m1 got {first}; m2 got {second}; n0 has m2's record from {origins}; m2's status had said {told}",
)
