"""Model-written. An observer whose team file does not name the custodian yet skips the records that the custodian holds for it.

The operator gives `science` a custodian, n1, by editing the team file one robot at a time, which the manual calls safe. Earth (n2)
is away and still has the old file. The rover n0 prunes what n1 has. Earth comes back while n1 is asleep, lets n0 speak for n1,
and takes a gap. No disk fails. `--control` gives Earth the new file too. `--revision` makes the change with `rille team apply`.
"""

# Variants: --revision

import sys
import time

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, COUNT = 100_000, 60
types = {"science": dict(policy="all", urgency="key", to=["n1", "n2"])}
nodes = {"n1": dict(disk_budget=64 * MIB), "n2": dict(disk_budget=64 * MIB)}
team = Team(3, types, nodes, rate=20_000_000, budget=8 * MIB, roles={"n1": "member", "n2": "observer"})
team.start("n0", "n1")
team.nodes["n1"]["keep"] = {"science": "delivered"}
if "--revision" in sys.argv:
    team.apply("n0", ["n0", "n1"])
else:
    team.edit(["n0", "n1", "n2"] if CONTROL else ["n0", "n1"])
    team.restart("n0", "n1")
team.received("n0", team.write("n0", "science", range(COUNT), SIZE)[-1], "n1")
lab.need(lambda: "gap" in team.replay("n0", "science"), 10, "n0 has not pruned")
team.stop("n1")
team.start("n2")
lab.until(lambda: team.replay("n2", "science"), 55, 1)
team.start("n1")
if not lab.until(lambda: str(COUNT - 1) in team.replay("n2", "science"), 60, 1):
    give_up(f"Earth has only {brief(team.replay('n2', 'science'))}")
time.sleep(5)
got, held = team.replay("n2", "science"), team.replay("n1", "science")
verdict(
    got == [str(number) for number in range(COUNT)], f"n1 holds {brief(held)}, and Earth gets: {brief(got)}"
)
