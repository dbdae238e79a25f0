"""An observer that starts with `--from-now` gets a gap for the records that its first neighbours hold.

The team has applied a revision while the laptops were off. A laptop starts with `--from-now`, takes the revision up at its first
contact, and reopens its log. It must not be sent the history of the streams that it had yet to hear of.
That is a race, so four laptops start in turn, on a radio that loses a tenth of its frames. With --control, there is no revision.
"""

import os
import time

import rille

from lab import CONTROL, drain, verdict
from record_lab import kind, team
from revision_lab import apply, table

TYPES = ["image", "finding", "science"]
radio, nodes = team(
    7, [kind(name, "all", "key") for name in TYPES], roles=dict.fromkeys(range(3, 7), "observer")
)
voters, laptops = nodes[:3], nodes[3:]
radio.groups(voters)
for node in voters:
    node.start()
for writer in voters:
    client = rille.Client(writer.dir)
    for name in TYPES:
        receipt = client.write_batch([(name, "old", os.urandom(2000)) for _ in range(10)])[-1]
        for node in voters:
            node is writer or client.wait_received(receipt, node.name, timeout=60)
CONTROL or apply(voters[0], lambda file: table(file, "image").update(priority=1), *voters)
time.sleep(3)

counts = []
for laptop in laptops:
    radio.groups([*voters, laptop], percent=90)
    laptop.start("--from-now")
    time.sleep(10)
    counts.append(
        sum(isinstance(it, rille.Record) for it in drain(rille.Client(laptop.dir).subscribe(TYPES)))
    )
    laptop.kill()
verdict(not any(counts), f"of 90 old records, the laptops got {counts}")
