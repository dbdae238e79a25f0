#!/usr/bin/env python3
"""A name stands for the newest file that a teammate has sent under it (71).

The lander sends `plan` (good), then `plan` (bad). It cancels the bad one, and sends the good one again, which succeeds.
One rover of the team sleeps, so all these are still on their way. The other rover then takes `plan` by its name, and gets the bad one.
The last send was taken for a repeat of the first, which the rover has marked as superseded.
--offer: the same with offered files, which needs no sleeper.
--control: the bad plan is not cancelled.
"""
# Variants: --offer

import sys
import time

from files_lab import CONTROL, Team, folder, give_up, made, need, verdict

OFFER = ["--offer"] * ("--offer" in sys.argv)
lander, rover, sleeper = Team("lander", "rover", "sleeper").start()
if not OFFER:
    sleeper.stop()


def send(text: bytes) -> str:
    id = lander.json("send", "file", made("plan", text), *OFFER).get("id") or give_up("send has failed")
    if OFFER:
        need(lambda: any(it["id"] == id for it in rover.transfers()), 30, "no offer")
        rover.call("receive", "file", "plan", "--id", id, "--into", folder(), "--keep", "--timeout", "20s")
    need(
        lambda: any((it["id"], it["state"]) == (id, "whole") for it in rover.transfers()),
        30,
        "it did not arrive",
    )
    return id


first, bad = send(b"good"), send(b"bad")
if not CONTROL and lander.call("transfers", "--cancel", "file", "plan", "--id", bad).returncode:
    give_up("the cancel has failed")
time.sleep(2)
last = send(b"good")
time.sleep(5)
given = []
for _ in range(1 if OFFER else 2):
    done = rover.call("receive", "file", "plan", "--into", inbox := folder(), "--timeout", "10s")
    given.append((inbox / "plan").read_text() if done.returncode == 0 else None)
verdict(
    given[0] == "good",
    f"sent good, bad, good; by name the rover is given {given}; the last send made a new file: {last != first}",
)
