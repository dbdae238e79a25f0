#!/usr/bin/env python3
"""A refused call has changed nothing (api.md, rille.proto). Only `OutcomeUnknown` may have taken effect.

A member claims a task while it reaches one of three voters, so the claim is pending. It drives out of range, and is made a relay. `rille claims`
shows the task as free, so the operator has nothing to revoke. Back in range, the claim fails with `Invalid`. A voter then claims the task, and should get it.
--control: the member makes its claim only once it is a relay, with the same error.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rille

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "voter", "voter", "member")
a, b, c, rover = team.start()
assert rover.client.claim("warm-up", timeout=30) and rover.client.release("warm-up", timeout=30)
time.sleep(2)
team.groups([a, b], [c, rover])
claim = lambda: ThreadPoolExecutor().submit(rover.client.claim, "site", timeout=120)
call = None if CONTROL else claim()
time.sleep(3)
team.groups([a, b, c])
time.sleep(5)
assert a.set_role(rover, "relay") == 0
team.everybody()
assert until(lambda: rover.role() == "relay", 60)
error = (call or claim()).exception()
shown = [task.state for task in a.client.claims() if task.name == "site"]
outcome = a.client.claim("site", timeout=30)
verdict(
    bool(outcome) or not isinstance(error, rille.Invalid),
    f"the claim ends in {error!r}; claims shows {shown}; a voter's claim: {outcome}",
)
