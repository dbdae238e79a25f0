"""Model-written. The custodian's part goes to another lander and back, and the observer in `to` loses records.

The landers n1 and n2 hear each other only through the rover n0. n1 is the custodian, then n2, which has everything too, and n1 prunes.
n2 never learns that n1 has given up its custody, since hearsay cannot take one back. Once n1 is the custodian again, n2 prunes the only
copies on that old word. No disk fails, and no node is away but the observer. With `--control` the landers hear each other.
"""

import time

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, COUNT = 100_000, 15
custodian = dict(keep={"science": "delivered"})
types = {
    "science": dict(policy="all", urgency="key", to=["n1", "n2", "n3"]),
    "image": dict(policy="all", urgency="key", to=["n0"]),
}
small = dict(disk_budget=12 * MIB)
nodes = {"n0": small, "n1": small | custodian, "n2": small}
team = Team(4, types, nodes, rate=20_000_000, budget=256 * MIB, roles={"n3": "observer"})
robots = ["n0", "n1", "n2"]
team.groups(*([robots] if CONTROL else [["n0", "n1"], ["n0", "n2"]]))
team.start(*robots)
team.received("n0", team.write("n0", "science", range(COUNT), SIZE)[-1], "n1", "n2")
time.sleep(5)


def show(when):
    print(when, *(f"{name} has {brief(team.replay(name, 'science'))};" for name in robots))


def work(name):
    """Ordinary traffic makes a lander prune, and the rover too."""
    team.received(name, team.write(name, "image", range(100), SIZE)[-1], "n0")


show("at first:")
team.nodes |= {"n1": small, "n2": small | custodian}
team.apply("n0", robots)
time.sleep(5)
work("n1")
show("with n2 as the custodian:")
if "gap" not in team.replay("n1", "science") or "gap" in team.replay("n2", "science"):
    give_up("n2 is not the only holder")
team.nodes |= {"n1": small | custodian, "n2": small}
team.apply("n0", robots)
work("n2")
show("with n1 again:")

team.groups(team.names)
team.start("n3")
team.write("n0", "science", [COUNT], 10)
if not lab.until(lambda: str(COUNT) in team.replay("n3", "science"), 60, 1):
    give_up(f"the observer has only {brief(team.replay('n3', 'science'))}")
got = team.replay("n3", "science")
verdict("gap" not in got, f"of records 0-{COUNT}, the observer gets: {brief(got)}")
