"""A command waits for an absent robot, and is still awaited after the caller's node restarts (guide/commands.md).

A lander has had a new disk. Afterwards it calls a rover that is out of range, and restarts cleanly. Then the rover comes.
--met: the lander has caught up with a teammate before the restart.  --control: it does not restart.
"""
# Variants: --met

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rille

from record_lab import CONTROL, kind, team, until, verdict

types = [kind("command", "all", "time-sensitive", expiry="60s"), kind("map", "latest", "key")]
radio, nodes = team(3, types)
lander, rover, base = (node.start() for node in nodes)
radio.groups(nodes)
assert until(lambda: all(node.status()["recovered"] for node in nodes), 30)
radio.groups()
lander.stop()
lander.wipe()
lander.start()
ThreadPoolExecutor().submit(rille.Client(lander.dir).call, "command", rover.name, b"drill")
time.sleep(2)
if "--met" in sys.argv:
    radio.groups([lander, base])
    assert until(lambda: not lander.status()["catching_up"], 30)
if not CONTROL:
    lander.stop()
    lander.start()
radio.groups(nodes)
try:
    rille.Client(rover.dir).serve("command").next(30)
except TimeoutError:
    verdict(False, "the command was dropped")
verdict(True, "the command has run")
