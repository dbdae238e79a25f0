#!/usr/bin/env python3
"""A change of the team never leaves it unable to decide.

Two voters add a third, which does not start. A claim must still be granted. --four: four voters add a fifth.
--lone: one voter beside a member adds a second, which may be refused. --control: nobody is added.
"""
# Variants: --four, --lone

import sys

from relays_lab import CONTROL, Team, until, verdict

LONE = "--lone" in sys.argv
team = Team(*(["voter", "member"] if LONE else ["voter"] * (4 if "--four" in sys.argv else 2)))
base, *others = team.start()
assert until(lambda: all(node.client.status().voting for node in ([base] if LONE else team.nodes)), 60)
if not CONTROL:
    done = base.call("team", "change", "--add", "new", "--into", team.home / "new", "--timeout", "60s")
    assert done.returncode == 0 or LONE, done
claim = others[0].call("claim", "site", "--timeout", "30s", "--patience", "20s")
verdict(claim.returncode == 0, f"the claim gives {claim.stdout.decode()}")
