"""Model-written. A rover prunes the only copies of records that a new observer in `to` lacks, on a sleeping custodian's old word.

`science` goes to the custodian n1 and the observer n3. Both get 15 records, and n1 prunes them. The rover n0 still has all.
While n1 sleeps, a revision adds the observer n4 to `to`. n0 then writes other records and needs room. It takes n1's custody, which was
for n3, to cover n4 too, and prunes. n4 gets a gap, though the writer had everything at the revision. With `--control` n1 is awake.
"""

import time

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, COUNT = 100_000, 15
types = {
    "science": dict(policy="all", urgency="key", to=["n1", "n3"]),
    "image": dict(policy="all", urgency="key", to=["n2"]),
}
nodes = {"n0": dict(disk_budget=16 * MIB), "n1": dict(disk_budget=8 * MIB, keep={"science": "delivered"})}
team = Team(5, types, nodes, rate=20_000_000, budget=256 * MIB, roles={"n3": "observer", "n4": "observer"})
team.start("n0", "n1", "n2", "n3")
team.received("n0", team.write("n0", "science", range(COUNT), SIZE)[-1], "n1", "n3")
# The custodian's own work makes it prune what the observer has.
team.groups(["n1", "n2", "n3"])
team.received("n1", team.write("n1", "image", range(50), SIZE)[-1], "n2")
team.groups(team.names)
lab.need(lambda: "gap" in team.replay("n1", "science"), 10, "n1 has not pruned")
time.sleep(3)
team.stop("n3")
if not CONTROL:
    team.stop("n1")

team.types["science"]["to"].append("n4")
team.apply("n0", ["n0", "n2"] + ["n1"] * CONTROL)
whole = [str(number) for number in range(COUNT)]
if team.replay("n0", "science") != whole:
    give_up(f"at the revision n0 has only {brief(team.replay('n0', 'science'))}")
print("at the revision:", "n0 has", brief(whole))
time.sleep(5)
team.received("n0", team.write("n0", "image", range(150), SIZE)[-1], "n2")
print("later: n0 has", brief(team.replay("n0", "science")))

team.start("n4", *["n1"] * (not CONTROL))
team.write("n0", "science", [COUNT], 10)
if not lab.until(lambda: str(COUNT) in team.replay("n4", "science"), 60, 1):
    give_up(f"the observer has only {brief(team.replay('n4', 'science'))}")
got = team.replay("n4", "science")
verdict(got[:-1] == whole, f"of records 0-{COUNT}, the new observer gets: {brief(got)}")
