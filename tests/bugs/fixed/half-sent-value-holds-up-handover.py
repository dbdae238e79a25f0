"""n1 has half of n0's large, long-lived time-sensitive value. n0 is killed, and starts again.

Every node then gets the whole value. n1 is made an observer, and must hand over within seconds.
With --control, n0 is not killed.
"""

import os
import time

import rille

from claims_lab import start, team
from lab import CONTROL, need, until, verdict
from shim import Radio

TYPES = '[[type]]\nname = "state"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "1h"\n'
LARGE_FRAME = 400

radio = Radio()
writer, holder, *others = nodes = team(4, radio=radio, types=TYPES)
start(nodes)
large_frames = []


def passes_one_large_frame(sender: int, listener: int) -> bool:
    if radio.frame_bytes < LARGE_FRAME:
        return True
    if (sender, listener) == (writer.place, holder.place):
        large_frames.append(radio.frame_bytes)
        return len(large_frames) == 1
    return False


def has_value(node) -> bool:
    with rille.Client(node.dir) as client:
        return client.get("state", "k").record is not None


def waits() -> list[str]:
    return [each for each in holder.problems() if "only second copy" in each]


radio.linked = passes_one_large_frame
rille.Client(writer.dir).write("state", "k", os.urandom(1800))
need(lambda: len(large_frames) > 1, 10, "the value was not sent in parts")
if not CONTROL:
    writer.kill()
    writer.start()
radio.heal()
need(lambda: all(map(has_value, nodes)), 20, "the value did not arrive")

changed = writer.call("team", "change", "--set", holder.name, "--role", "observer", "--timeout", "30s")
need(lambda: holder.status().get("role") == "observer", 20, f"no change of role: {changed.stderr}")
time.sleep(3)
is_done = until(lambda: not waits(), 20, 0.5)
owed = [peer["owed_bytes"]["time_sensitive"] for peer in holder.status()["peers"]]
verdict(is_done, f"n1 owes {owed} time-sensitive bytes, and says {waits()}")
