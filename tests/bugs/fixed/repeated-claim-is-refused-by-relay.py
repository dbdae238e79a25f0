#!/usr/bin/env python3
"""A refused call has changed nothing (api.md).

A member's claim reaches one of three voters, and its node is killed. It is a relay by the time that the client repeats the call.
The claim may have been granted, so it must not end as refused. --python: the same through that client.
"""
# Variants: --python

import signal
import subprocess
import sys

import lab
from relays_lab import Team, until, verdict

team = Team("voter", "voter", "voter", "member")
a, b, c, rover = team.start()
assert rover.client.claim("warm-up", timeout=60)
team.groups([a, b], [c, rover])
words = [lab.RILLE, "claim", "site", "--patience", "300s", "-n"]
if "--python" in sys.argv:
    words = [sys.executable, "-c", "import rille, sys; rille.Client(sys.argv[1], patience=300).claim('site')"]
claim = subprocess.Popen([*words, rover.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
lab.started.append(claim)
assert until(lambda: rover.client.status().pending_claims, 60)
claim.send_signal(signal.SIGSTOP)
rover.kill()
team.everybody()
assert a.set_role(rover, "relay") == 0
rover.start()
assert until(lambda: rover.role() == "relay", 60)
claim.send_signal(signal.SIGCONT)
said = claim.communicate(timeout=60)[0].splitlines()[-1]
verdict("may or may not" in said, f"the claim ends in: {said}")
