"""Model-written. A wait says "replicated" for records that only their writer has, and one lost disk then takes them.

n0 writes findings while the member n1 is away. The observer n2 has a small budget, so it prunes the oldest, which it may.
n2 is then made a member, and its acknowledgement at once vouches for all that it has pruned: `wait_replicated` is true for each record.
n0 loses its disk. n1 returns, and gets a gap for confirmed records. `--control` gives n2 room for all.
"""

import time

import lab
from keep_lab import CONTROL, MIB, Team, brief, give_up, verdict

SIZE, COUNT = 100_000, 60
types = {"finding": dict(policy="all", urgency="mission-critical")}
nodes = {"n2": dict(disk_budget=(64 if CONTROL else 4) * MIB)}
team = Team(3, types, nodes, rate=20_000_000, budget=64 * MIB, roles={"n1": "member", "n2": "observer"})
team.start(*team.names)
time.sleep(3)
team.stop("n1")
receipts = team.write("n0", "finding", range(COUNT), SIZE)
team.received("n0", receipts[-1], "n2", seconds=90)
if (done := team.call("n0", "team", "change", "--set", "n2", "--role", "member")).returncode:
    give_up(done.stderr)

confirmed, client = [], team.client("n0")
try:
    for receipt in receipts:
        confirmed += [receipt.key] if client.wait_replicated(receipt, timeout=15) else []
except TimeoutError:
    pass
print(f"replicated: {brief(confirmed)}; n2 has: {brief(team.replay('n2', 'finding'))}")

team.kill("n0")
team.wipe("n0")
team.start("n0", "n1")
last = team.write("n0", "finding", [COUNT], 10)
lab.until(lambda: {*confirmed[-1:], str(COUNT)} <= set(team.replay("n1", "finding")), 70, 1)
time.sleep(5)
has = {name: team.replay(name, "finding") for name in team.names}
lost = [key for key in confirmed if not any(key in keys for keys in has.values())]
verdict(
    not lost, f"replicated, and on no node after one lost disk: {brief(lost)}; n1 gets: {brief(has['n1'])}"
)
