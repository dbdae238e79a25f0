#!/usr/bin/env python3
"""Copies that nobody has asked for leave a node the room for its own writes.

A rover writes 5 MB of alerts that live for an hour, and waits for none. The lander has a budget of 8 MiB.
Expected: the lander then saves an image of 600 kB.
--control: the alerts live for 10 s, so the lander saves none.
"""

import os
import time

import record_lab as lab

types = [
    lab.kind("alert", "all", "time-sensitive", expiry="10s" if lab.CONTROL else "1h"),
    lab.kind("image", "all", "key"),
]
radio, (rover, lander) = lab.team(2, types, rate=20_000_000)
file = lander.dir / "team.toml"
file.write_text(file.read_text().replace('name = "n1"\n', 'name = "n1"\ndisk_budget = "8 MiB"\n'))
import rille

radio.groups([rover, lander])
writer, camera = (rille.Client(node.start().dir) for node in (rover, lander))
for _ in range(5500):
    writer.write("alert", "", os.urandom(900))
    time.sleep(0.003)
time.sleep(3)
try:
    camera.write("image", "", os.urandom(600_000))
except rille.DiskFull as error:
    lab.verdict(False, f"the image is refused: {error}")
lab.verdict(True, "the image is saved")
