#!/usr/bin/env python3
"""After one failed fsync that fails no commit, a node shows no new value of its teammates, says `in_step`, and commits without pause.

n1 only reads. Its disk fails the fsync of its new stamp file while the team changes n2's role, and is sound from then on. Later n0 rewrites a key.
Expected: n1 gives the new value, and is idle. --control: no fsync fails.
"""

import time

import lab
from store_lab import Team, faulty_disks

team = Team(4, {"plan": {"policy": "latest", "urgency": "mission-critical"}})
faulty_disks(team)
team.start(*team.names)
writer, reader = team.client("n0"), team.client("n1")
lab.need(
    lambda: writer.wait_received(writer.write("plan", "route", b"old"), "n1", timeout=20), 0, "no receipt"
)
lab.need(
    lambda: all(team.client(name).status().recovered for name in team.names), 20, "the team does not meet"
)

rule = team.folder / "n1.rule"
if not lab.CONTROL:
    rule.write_text("sync stamp- 1000 5")
change = team.call("n0", "team", "change", "--set", "n2", "--role", "member")
assert change.returncode == 0, change.stderr
time.sleep(1)
rule.unlink(missing_ok=True)
time.sleep(10)

writer.write("plan", "route", b"new")
before = reader.status().counters.commits
lab.until(lambda: reader.get("plan", "route")[0].payload == b"new", 30)
(value, in_step), status = reader.get("plan", "route"), reader.status()
lab.verdict(
    value.payload == b"new",
    f"n1 gives {value.payload} with in_step={in_step}, after {status.counters.commits - before} commits; "
    f"{team.log('n1').count('disk: ')} calls have failed; problems: {list(status.problems)}",
)
