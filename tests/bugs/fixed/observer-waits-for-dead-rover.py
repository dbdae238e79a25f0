"""Model-written. An observer in `to` gets no new records while any recipient is away, if some have aged out.

Every node has `keep = "2s"`, so five records go everywhere while the observer n3 is away. The recipient n2 then leaves. n3 returns beside
the writer and n1. Expected: a gap, and then the writer's new record, as with `--control`, where n2 stays.
"""

import time

import lab
from keep_lab import CONTROL, Team, brief, verdict

types = {"science": dict(policy="all", urgency="key", to=["n1", "n2", "n3"], keep="2s")}
team = Team(4, types, rate=5_000_000, roles={"n3": "observer"})
team.start("n0", "n1", "n2")
team.received("n0", team.write("n0", "science", range(5), 10_000)[-1], "n1", "n2")
lab.need(lambda: all(team.replay(name, "science") == ["gap"] for name in team.names[:3]), 40, "not pruned")
if not CONTROL:
    team.stop("n2")
team.start("n3")
time.sleep(3)
got = []
with team.client("n3").subscribe("science") as events:
    team.write("n0", "science", [5], 10)
    lab.until(lambda: got.extend(getattr(it, "key", "gap") for it in lab.drain(events)) or "5" in got, 50)
verdict("5" in got, f"the observer gets: {brief(got)}; its problems: {team.status('n3').problems}")
