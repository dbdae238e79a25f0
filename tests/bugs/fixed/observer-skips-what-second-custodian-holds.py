"""Model-written. One of two custodians loses its disk, and the observer skips the records that the other still holds.

`science` has `keep = "delivered"`, which makes the landers n1 and n2 its custodians. The small rover n0 has `"while-room"`.
n1 loses its disk while n2 is asleep. Earth (n3) comes back, lets the empty n1 speak for n2, and takes a gap.
`--control` states the same `keep` in each lander's own table: Earth then waits for n2.
"""

import time

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, COUNT = 100_000, 60
types = {"science": dict(policy="all", urgency="key", to=["n1", "n2", "n3"], keep="delivered")}
lander = dict(disk_budget=64 * MIB, **(dict(keep={"science": "delivered"}) if CONTROL else {}))
nodes = {
    "n0": dict(keep={"science": "while-room"}),
    "n1": lander,
    "n2": lander,
    "n3": dict(disk_budget=64 * MIB),
}
team = Team(4, types, nodes, rate=20_000_000, budget=8 * MIB, roles={"n3": "observer"})
team.start("n0", "n1", "n2")
team.received("n0", team.write("n0", "science", range(COUNT), SIZE)[-1], "n1", "n2")
lab.need(lambda: "gap" in team.replay("n0", "science"), 10, "n0 has not pruned")
team.stop("n1", "n2")
team.wipe("n1")
team.start("n1", "n3")
lab.until(lambda: team.replay("n3", "science"), 55, 1)
team.start("n2")
if not lab.until(lambda: str(COUNT - 1) in team.replay("n3", "science"), 60, 1):
    give_up(f"Earth has only {brief(team.replay('n3', 'science'))}")
time.sleep(5)
got, held = team.replay("n3", "science"), team.replay("n2", "science")
verdict(
    got == [str(number) for number in range(COUNT)], f"n2 holds {brief(held)}, and Earth gets: {brief(got)}"
)
