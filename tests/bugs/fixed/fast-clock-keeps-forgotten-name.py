"""A name stands for the last file that any teammate has sent under it.

The lander's clock is an hour fast. The rover takes its map, which it forgets after 1,010 pictures. The scout, which has been in range
throughout, then sends a map. The rover must get that by name. --control: the clock is right.
--restart: the scout restarts before it sends. --slow: its clock is an hour slow instead. --asleep: it is off until the map is forgotten.
"""
# Variants: --restart, --slow
# Open variants: --asleep

import sys
import time

import rille

from files_lab import CONTROL, Team, folder, give_up, made, need, verdict
from lab import skewed

team = Team("lander", "rover", "scout", rate_bps=20_000_000, to=["rover"])
lander, rover, scout = team.nodes
SLOW, ASLEEP, RESTART = (f"--{it}" in sys.argv for it in ("slow", "asleep", "restart"))
start = lambda node, seconds: node.start("env", *map("=".join, skewed(0 if CONTROL else seconds).items()))
start(lander, 0 if SLOW else 3600), rover.start(), start(scout, -3600 * SLOW)
if ASLEEP:
    time.sleep(3)
    scout.stop()


def take():
    done = rover.call("receive", "file", "map", "--into", into := folder(), "--timeout", "20s")
    return (into / "map").read_bytes() if done.returncode == 0 else None


client, picture = rille.Client(lander.dir), made("picture", b"x")
client.send_file("file", made("map", b"first"))
if take() != b"first":
    give_up("the lander's map did not come")
need(lambda: lander.transfers()[0]["state"] == "delivered", 30, "the map has not ended")
for number in range(1010):
    client.send_file("file", picture, name=f"picture-{number}")
    client.remove_file("file", f"picture-{number}")
need(lambda: all(it["name"] != "map" for it in rover.transfers()), 60, "the map is not forgotten")
if ASLEEP:
    scout.start()
time.sleep(10)
if RESTART:
    scout.kill(), scout.start()
assert scout.call("send", "file", made("map", b"second")).returncode == 0
got = take()
verdict(got == b"second", f"the name gave {got}")
