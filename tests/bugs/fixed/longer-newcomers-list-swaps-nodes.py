#!/usr/bin/env python3
"""A refusal names the holder, a record names its origin, and `retire` retires the node that it is given.

m1 and m2 join a team of three. n0's newcomers.toml is then written as m2, m1 and a spare that has not been added, and n0 restarts on its
intact disk. Expected: n0 refuses to start, or puts the list right, or names a problem. `--control` leaves the spare out.
"""

import claims_lab as c
import lab
from operator_lab import events, put, start

nodes = a, b, d = c.team(3, radio=c.Radio())
c.start(nodes)
m1, m2 = c.add(a, "m1", "m2")
c.start([m1, m2])
assert m1.ask("claim", "site")["outcome"] == "granted"
put(m1, "finding", "k", "from m1", "--received-by", "n0", "--timeout", "30s")
a.stop()
order = ["m2", "m1"] + ([] if c.CONTROL else ["spare"])
(a.dir / "newcomers.toml").write_text("".join(f'[[node]]\nname = "{name}"\n' for name in order))
if not start(a):
    lab.verdict(True, "n0 refuses to start")
c.need(a.votes, 30, "n0 does not vote")
holder, origin = a.ask("claim", "site").get("holder"), events(a, "finding")[0]["origin"]
problems = a.status()["problems"]
m2.kill()
answer = a.ask("retire", "m2", "--yes", "--force")
voters = c.until(lambda: len(b.voters()) == 4 and b.voters(), 10)
lab.verdict(
    bool(problems) or (holder, origin, voters) == ("m1", "m1", ["n0", "n1", "n2", "m1"]),
    f"n0 says that {holder} holds m1's task and {origin} wrote m1's record, with problems {problems}; "
    f"`retire m2` says {answer.get('outcome')}, and the voters are {voters}",
)
