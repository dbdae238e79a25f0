"""A laptop has missed three alerts. A program subscribes on it from now, and must get them when they arrive (reference/api.md).

Another program began to read on the laptop, went on at a node that had them, has come back, and has been given the next alert.
--control: that program began on the other node.
"""

import time

import rille

from lab import CONTROL, need, verdict
from record_lab import kind, team, texts

radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="1h")])
base, laptop, rover = nodes
radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
writer, reader = rille.Client(rover.dir), rille.Client(laptop.dir)
assert writer.wait_received(writer.write("alert", "", b"first"), laptop.name, timeout=30)
at_first = rille.Client((base if CONTROL else laptop).dir).subscribe("alert")
assert texts(at_first) == ["first"]
radio.groups([base, rover])
for number in range(3):
    assert writer.wait_received(writer.write("alert", "", b"missed-%d" % number), base.name, timeout=30)
on_base = rille.Client(base.dir).subscribe("alert", token=at_first.token())
assert len(texts(on_base)) == 3

# The laptop hears the rover again, and cannot yet ask for what it has missed.
radio.set([(base, rover)], one_way=[(rover, laptop)])
moved = rille.Client(laptop.dir).subscribe("alert", token=on_base.token())
time.sleep(0.5)
writer.write("alert", "", b"fresh")
assert texts(moved) == ["fresh"]
from_now = reader.subscribe("alert", now=True)
assert texts(reader.subscribe("alert")) == ["first"], "the laptop has the alerts already"

radio.groups(nodes)
assert writer.wait_received(writer.write("alert", "", b"last"), laptop.name, timeout=30)
got, replay = texts(from_now, 4), texts(reader.subscribe("alert"))
verdict(
    got == replay[1:],
    f"the laptop had ['first'] at the subscription, and has {replay} now; the subscription got {got}",
)
