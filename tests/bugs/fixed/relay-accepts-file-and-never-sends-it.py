#!/usr/bin/env python3
"""A relay cannot write (58), and a file that `send` has accepted is sent (69).

`rille send` on a relay exits with 0 and says "sending", and `rille transfers` shows the lander as "receiving". Nothing is ever sent,
the lander never hears of the file, and neither status nor the log says so. `rille put` on that node is refused.
--retired: the same on a node that knows that it is retired.
--unheard: nobody hears that node, so it knows of its retirement before any roster has dropped it.
--control: the node is a member.
"""
# Variants: --retired, --retired --unheard

import sys

from files_lab import CONTROL, Team, folder, made, need, verdict

RETIRED = "--retired" in sys.argv
UNHEARD = "--unheard" in sys.argv
team = Team("lander", "rover", "puck" if UNHEARD else "puck=member" if CONTROL or RETIRED else "puck=relay")
lander, _, puck = team.start()
if RETIRED and not CONTROL:
    if UNHEARD:
        assert lander.call("claim", "task", "--timeout", "60s").returncode == 0
        team.radio.set([], one_way=[(0, 2)])
    (lander.spawn if UNHEARD else lander.call)("retire", "puck", "--yes", "--force", "--timeout", "30s")
    need(lambda: puck.call("put", "finding", "key", "value").returncode, 20, "it was not retired")
sent = puck.call("send", "file", made("puck.log", b"battery low\n"))
got = lander.call("receive", "file", "puck.log", "--into", folder(), "--timeout", "40s")
verdict(
    sent.returncode != 0 or got.returncode == 0,
    f"send exits with {sent.returncode} ({sent.stdout.decode().strip()}); receive with {got.returncode}; "
    f"the lander lists {len(lander.transfers())} files; the sender's problems: {puck.json('status').get('problems')}",
)
