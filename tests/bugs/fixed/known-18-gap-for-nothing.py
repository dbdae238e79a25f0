#!/usr/bin/env python3
"""A gap stands only for records that are lost, and one node's damage does not make another catch up.

a writes a finding in each of two boots, and b has both. A bit flips in every copy of b's table entry that lists the second boot.
a's subscriber must get no gap. `--control` flips nothing.
"""

import os

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()


def write(key: str) -> rille.Receipt:
    with a.client() as client:
        receipt = client.write("finding", key, os.urandom(30_000))
        client.wait_received(receipt, "b", timeout=40) or lab.give_up("b did not get a finding")
        return receipt


first = write("first")
a.stop(), a.start()
write("second")
b.stop()
# After the first boot's name come the run's ancestry, two positions that are 0, and the count of its later boots.
entry, flips = first.id.boot.to_bytes(6, "little") + bytes([1, 0, 0, 1]), 0
for path in (b.dir / "log").iterdir():
    content, at = path.read_bytes(), 0
    with path.open("r+b") as file:
        while (at := content.find(entry, at + 1)) > 0:
            flips += 1
            os.pwrite(file.fileno(), bytes([content[at] ^ (not lab.CONTROL)]), at)
flips or lab.give_up("the entry was not found")
b.start()


def gaps() -> int:
    with a.client() as client:
        return sum(not isinstance(event, rille.Record) for event in client.subscribe("finding", follow=False))


count = lab.until(gaps, 60, 0.5) or 0
lab.verdict(count == 0, f"after {flips} flipped bits on b, the intact a has {count} gaps in its own findings")
