"""Model-written. A revision makes another recipient the custodian, and the observer in `to` never gets the earlier records.

`science` goes to two landers and Earth, an observer that is away. n1 is the custodian, so the rover and n2 prune what n1 has.
A revision then gives n2 `keep = "delivered"`, and takes that line from n1, which stays a recipient. n1 now takes n2 to have
all that n2 has ever acknowledged, and prunes the team's only copies. No disk fails. `--control` leaves n1's line in.
"""

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, FIRST, ALL = 100_000, 60, 200
custodian = dict(keep={"science": "delivered"})
types = {
    "science": dict(policy="all", urgency="key", to=["n1", "n2", "n3"]),
    "image": dict(policy="all", urgency="key"),
}
nodes = {"n1": dict(disk_budget=32 * MIB, **custodian), "n3": dict(disk_budget=256 * MIB)}
team = Team(4, types, nodes, rate=20_000_000, budget=8 * MIB, roles={"n3": "observer"})
team.start("n0", "n1", "n2")
team.received("n0", team.write("n0", "science", range(FIRST), SIZE)[-1], "n1", "n2")
lab.need(
    lambda: all("gap" in team.replay(name, "science") for name in ("n0", "n2")),
    10,
    "n0 and n2 have not pruned",
)
print("before:", *(f"{name} has {brief(team.replay(name, 'science'))};" for name in ("n0", "n1", "n2")))

team.nodes["n2"] = dict(disk_budget=32 * MIB, **custodian)
if not CONTROL:
    del team.nodes["n1"]["keep"]
print(team.apply("n0", ["n0", "n1", "n2"]).strip())
# Ordinary traffic makes the landers prune.
team.received("n0", team.write("n0", "image", range(ALL), SIZE)[-1], "n1", "n2")
print("after:", *(f"{name} has {brief(team.replay(name, 'science'))};" for name in ("n0", "n1", "n2")))

team.start("n3")
if not lab.until(lambda: str(FIRST - 1) in team.replay("n3", "science"), 70, 1):
    give_up(f"the observer has only {brief(team.replay('n3', 'science'))}")
got = team.replay("n3", "science")
verdict(
    got == [str(number) for number in range(FIRST)],
    f"of records 0-{FIRST - 1}, the observer gets: {brief(got)}",
)
