"""A name stands for the last file that any teammate has sent under it.

The lander's clock is an hour fast. The rover takes its map, which it forgets after 1,010 pictures. The scout, which has been in range
throughout, then sends a map. The rover must get that by name. --control: the clock is right.
--restart: the scout restarts before it sends. --slow: its clock is an hour slow instead. --asleep: it is off until the map is forgotten.
--untaken: the first map still lies on the rover's node. A third map must come by name too.
"""
# Variants: --restart, --slow, --asleep, --asleep --slow, --asleep --untaken

import sys
import time

import rille

from files_lab import CONTROL, Team, folder, give_up, made, need, verdict
from lab import skewed

team = Team("lander", "rover", "scout", rate_bps=20_000_000, to=["rover"])
lander, rover, scout = team.nodes
SLOW, ASLEEP, RESTART, UNTAKEN = (f"--{it}" in sys.argv for it in ("slow", "asleep", "restart", "untaken"))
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
if not UNTAKEN and take() != b"first":
    give_up("the lander's map did not come")
need(lambda: lander.transfers()[0]["state"] == "delivered", 30, "the map has not ended")
for number in range(1010):
    client.send_file("file", picture, name=f"picture-{number}")
    client.remove_file("file", f"picture-{number}")
need(lambda: all(it["name"] != "map" for it in lander.transfers()), 60, "the map is not forgotten")
UNTAKEN or need(lambda: all(it["name"] != "map" for it in rover.transfers()), 60, "the rover lists the map")
if ASLEEP:
    start(scout, -3600 * SLOW)
time.sleep(10)
need(lambda: scout.json("status").get("in_step"), 90, "the scout is not in step")
if ASLEEP:
    # By chance, the map's note may have come just ahead of its deletion.
    scout.stop()
    (scout.dir / "files/taken").unlink(missing_ok=True)
    start(scout, -3600 * SLOW)
if RESTART:
    scout.kill(), scout.start()
for content in (b"second", b"third"):
    assert scout.call("send", "file", made("map", content)).returncode == 0
    is_here = lambda it: (it["origin"], it["state"]) == ("scout", "whole")
    need(lambda: any(map(is_here, rover.transfers())), 90, "the scout's map did not come")
    if (got := take()) != content:
        break
verdict(got == b"third", f"the name gave {got}")
