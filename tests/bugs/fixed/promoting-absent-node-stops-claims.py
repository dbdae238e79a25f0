#!/usr/bin/env python3
"""A change to or from `voter` "waits until enough voters are running for the new majority" (roles.md).

A base is the only voter, with two members, of which one is off. `team change --set` makes that one a voter. The call should wait or be refused,
and claims should go on.
--control: the running member is made a voter instead.
"""

import time

from relays_lab import CONTROL, Team, verdict

base, rover, dead = Team("voter", "member", "member").start()
assert rover.client.claim("warm-up", timeout=30)
dead.stop()
time.sleep(25)
change = base.set_role(rover if CONTROL else dead, "voter", "15s")
claim = rover.call("claim", "site", "--timeout", "30s").returncode
undo = base.set_role(dead, "member", "15s")
retire = base.call("retire", dead.name, "--yes", "--force", "--timeout", "15s").returncode
verdict(
    claim == 0,
    f"exit statuses: the change {change}, a claim {claim}, undoing the change {undo}, retiring the dead node {retire}",
)
