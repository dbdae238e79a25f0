"""Model-written. A custodian gets another role, and the observer in `to` skips the records that it still holds.

n1 is the custodian of `science`, so the rover n0 prunes what n1 has. n1 is then made an observer, and goes on keeping the records
for Earth (n2). Earth comes back while n1 is asleep, asks only the voters and members, and takes a gap. No disk fails.
`--control` leaves n1's role alone: Earth then waits for it.
"""

import time

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, COUNT = 100_000, 60
types = {"science": dict(policy="all", urgency="key", to=["n1", "n2"])}
nodes = {"n1": dict(disk_budget=64 * MIB, keep={"science": "delivered"}), "n2": dict(disk_budget=64 * MIB)}
team = Team(3, types, nodes, rate=20_000_000, budget=8 * MIB, roles={"n1": "member", "n2": "observer"})
team.start("n0", "n1")
team.received("n0", team.write("n0", "science", range(COUNT), SIZE)[-1], "n1")
lab.need(lambda: "gap" in team.replay("n0", "science"), 10, "n0 has not pruned")
if (
    not CONTROL
    and (done := team.call("n0", "team", "change", "--set", "n1", "--role", "observer")).returncode
):
    give_up(done.stderr)
time.sleep(5)
team.stop("n1")
team.start("n2")
lab.until(lambda: team.replay("n2", "science"), 20, 1)
team.start("n1")
if not lab.until(lambda: str(COUNT - 1) in team.replay("n2", "science"), 60, 1):
    give_up(f"Earth has only {brief(team.replay('n2', 'science'))}")
time.sleep(5)
got, held = team.replay("n2", "science"), team.replay("n1", "science")
verdict(
    got == [str(number) for number in range(COUNT)], f"n1 holds {brief(held)}, and Earth gets: {brief(got)}"
)
