"""Small mission-critical history outlives large key records.

Three nodes have 16 MiB each. n1 saves 100 findings for n0, and then 30 MB of images for all, or as many as fit.
Expected: both still have every finding.

--owed: n2 is off, so the images stay, and only the findings could be pruned.
--control: no images.
"""
# Variants: --owed

import os
import sys
import time

import rille

import record_lab as lab

types = [lab.kind("finding", "all", "mission-critical", to=["n0"]), lab.kind("image", "all", "key")]
radio, nodes = lab.team(3, types, rate=20_000_000, top='disk_budget = "16 MiB"')
radio.groups(nodes)
lander, rover, _ = (rille.Client(node.start().dir) for node in nodes)
receipts = [rover.write("finding", str(number), b"basalt, 12 m wide") for number in range(100)]
assert rover.wait_received(receipts[-1], "n0", timeout=60)
if "--owed" in sys.argv:
    radio.groups(nodes[:2])


def save_image() -> bool:
    try:
        return bool(rover.write("image", "", os.urandom(100_000)))
    except rille.DiskFull:
        return False


images = 0
while images < (0 if lab.CONTROL else 300) and lab.until(save_image, 12):
    images += 1
    time.sleep(0.06)
assert lab.CONTROL or images > 60, f"only {images} images were saved"
time.sleep(5)
kept = [
    sum(isinstance(event, rille.Record) for event in client.subscribe("finding", follow=False))
    for client in (lander, rover)
]
lab.verdict(
    kept == [100, 100], f"after {images} images, the recipient and the writer have {kept} of 100 findings"
)
