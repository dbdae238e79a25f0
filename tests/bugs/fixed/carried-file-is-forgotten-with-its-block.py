"""A file that a rover carries reaches its recipient, whatever its origin has sent since (files.md). Model-written.

The rover gives a scan to the mule, which leaves, and loses its disk. It then ends so many more files that it forgets dozens, by the
prefixes of their ids. The mule then brings the scan to the lander.
--known: the lander has had an earlier file, of which the rover learns again. --restart: the rover restarts once it has caught up.
--control: the rover keeps its disk.
"""
# Variants: --known, --known --restart

import os
import sys

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict
from revising_lab import blank_disk

team = Team("rover", "lander", "mule", rate_bps=20_000_000, to=["lander"])
rover, lander, mule = team.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")
if "--known" in sys.argv:
    need(
        lambda: rover.call("send", "file", made("early", b"x"), "--wait").returncode == 0, 0, "no early file"
    )
team.groups([rover, mule])
rover.json("send", "file", made("scan", scan := os.urandom(20_000)), "--carry")
owed = lambda: next(it for it in mule.json("status")["peers"] if it["node"] == "lander")["owed_bytes"]
need(lambda: sum(owed().values()) > len(scan), 90, "the mule does not carry the scan")
noted = lambda node: {note.key for note in rille.Client(node.dir).scan("rille.files")}
need(lambda: noted(mule) == noted(rover), 90, "the mule lacks the scan's note")
team.groups([rover, lander])
if not CONTROL:
    rover.kill(), blank_disk(rover), rover.start()
need(lambda: rover.json("status").get("catching_up") == [], 90, "the rover does not catch up")
if "--restart" in sys.argv:
    rover.stop(), rover.start()

client, picture = rille.Client(rover.dir), made("picture", b"x")
for number in range(1050):
    client.send_file("file", picture, name=f"picture-{number}")
    client.remove_file("file", f"picture-{number}")
for node in rover, lander:
    need(lambda: len(noted(node)) <= 1010, 120, "no file is forgotten")
team.groups(team.nodes)
done = lander.call("receive", "file", "scan", "--into", into := folder(), "--timeout", "45s")
got = [path.read_bytes() for path in into.iterdir()]
verdict(got == [scan], f"the lander got {len(got)} files {done.stderr.decode()}")
