#!/usr/bin/env python3
"""A confirmed `all` record is on a second disk with everything before it in its stream (P2).

A rover writes alerts 1 and 2 out of range, sleeps, and writes 3. The lander's node has been restarted meanwhile, without a reboot.
They meet. The lander's subscriber gets 1, 2 and 3, and the wait for 3 says received. Ten seconds later the rover loses its disk, and
the lander's node is restarted once more. Expected: both still have 1 and 2. All stops are clean.
--sleeps: the holder is a second rover, which has slept, and has the lander behind it in a line. No node is restarted before the confirmation.
--control: the holder is neither restarted nor asleep while they are apart.
"""
# Variants: --sleeps

import sys
import time

import record_lab as lab

SLEEPS = "--sleeps" in sys.argv
radio, nodes = lab.team(3 if SLEEPS else 2, [lab.kind("alert", "all", "time-sensitive", expiry="1h")])
rover, holder, *others = nodes

import rille

radio.groups(nodes)
writer, reader, *_ = (rille.Client(node.start().dir) for node in nodes)
assert writer.wait_replicated(writer.write("alert", "", b"0"), timeout=30)
time.sleep(2)

radio.groups()
if not lab.CONTROL:
    holder.stop(), SLEEPS and holder.reboot(), holder.start()
alerts = reader.subscribe("alert")
writer.write("alert", "", b"1"), writer.write("alert", "", b"2")
time.sleep(1.5)
rover.stop(), rover.reboot(), rover.start()
third = writer.write("alert", "", b"3")
time.sleep(2)

radio.line(*nodes)
assert writer.wait_replicated(third, timeout=30)
given = lab.texts(alerts, 10)
assert given == ["0", "1", "2", "3"], f"the holder's subscriber got {given}"

rover.stop(), rover.wipe()
for node in nodes[1:]:
    node.stop()
saved = holder.export()
for node in nodes:
    node.start()
time.sleep(5)
left = [lab.texts(rille.Client(node.dir).subscribe("alert")) for node in (holder, rover)]
lab.verdict(
    left[0] == given,
    f"3 was confirmed and the subscriber had {given}, but the holder's disk has {saved}; it now gives {left[0]}, and the rover {left[1]}"
    if left[0] != given
    else f"the holder's disk has {saved}",
)
