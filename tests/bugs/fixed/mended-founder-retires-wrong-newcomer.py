#!/usr/bin/env python3
"""`retire` retires the node that it is given, and no two nodes hold a task at once.

m1 and m2 join a team of four. m1 holds a task, and m2 dies. n3 gets a new directory whose team file has a table for m2, without
newcomers.toml. m1 is out of its range. `rille retire m2` there stays pending. n3 is then given newcomers.toml, as the manual says.
Expected: m1, which runs, stays in the team and keeps its task. `--control` leaves out the `retire`.
"""

import shutil

import claims_lab as c
import lab
from operator_lab import last_words, start

radio = c.Radio()
nodes = a, b, _, d = c.team(4, radio=radio)
c.start(nodes)
m1, m2 = c.add(a, "m1", "m2")
c.start([m1, m2])
assert m1.ask("claim", "site")["outcome"] == "granted"
m2.kill()
d.stop()
d.wipe()
(d.dir / "newcomers.toml").unlink()
d.edit(lambda text: text + '\n[[node]]\nname = "m2"\n')
radio.linked = lambda *pair: set(pair) != {d.place, m1.place}
assert start(d)
asked = None if c.CONTROL else d.ask("retire", "m2", "--yes", timeout=2).get("outcome")
d.stop()
radio.heal()
shutil.copy(a.dir / "newcomers.toml", d.dir)
if not start(d):
    lab.verdict(True, f"n3 does not start: {last_words(d)}")
c.until(lambda: len(a.voters()) == 5, 12)
voters, answer = a.voters(), b.ask("claim", "site")
lab.verdict(
    "m1" in voters and answer.get("outcome") == "refused",
    f"`retire m2` said {asked}; the voters are {voters}; m1 runs: {m1.is_running()}; n1's claim of m1's task: {answer}",
)
