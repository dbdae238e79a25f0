#!/usr/bin/env python3
"""In an export each stream keeps its order (export.md).

Out of range, a rover sleeps, writes alerts 1 and 2, sleeps again, and writes 3. The lander's node has been restarted meanwhile. They meet, and the rover waits
for 3. Then it writes 4 and waits for that. No disk has a fault, and all stops are clean. Expected: the lander's export has 0 to 4 in order.
--control: the lander's node is not restarted while they are apart.
"""

import time

import record_lab as lab

radio, (rover, lander) = lab.team(2, [lab.kind("alert", "all", "time-sensitive", expiry="1h")])

import rille

radio.groups([rover, lander])
rover.start(), lander.start()
writer = rille.Client(rover.dir)
assert writer.wait_replicated(writer.write("alert", "", b"0"), timeout=30)
time.sleep(2)

radio.groups()
rover.stop(), rover.reboot(), rover.start()
if not lab.CONTROL:
    lander.stop(), lander.start()
writer.write("alert", "", b"1"), writer.write("alert", "", b"2")
time.sleep(1.5)
rover.stop(), rover.reboot(), rover.start()
third = writer.write("alert", "", b"3")
time.sleep(2)

radio.groups([rover, lander])
assert writer.wait_replicated(third, timeout=30)
time.sleep(3)
assert writer.wait_replicated(writer.write("alert", "", b"4"), timeout=30)
given = lab.texts(rille.Client(lander.dir).subscribe("alert"))
lander.stop()
lab.verdict(
    (exported := lander.export()) == ["0", "1", "2", "3", "4"],
    f"a subscriber gets {given}, and the export has {exported}",
)
