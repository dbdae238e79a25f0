"""Five of eight voters are in range, and two of them wake together. The lander claims with `within=3` for 30 s, as the guide does.

The README says that claims need six "if they have all restarted". Here they need six already, and the lander's status has no problem.
This exits with 0 if a claim is granted, or if that status says that claims cannot be. With --control only one rover restarts.
"""

import rille

import lab
from lab import CONTROL, need, verdict

nodes = [node.start() for node in lab.team(8)]
need(lambda: all(node.json("status").get("voting") for node in nodes), 90, "the nodes do not all vote")
sleepers = nodes[4:5] if CONTROL else nodes[3:5]
for node in nodes[5:] + sleepers:
    node.kill()
for node in sleepers:
    # Neither may finish its start before the other has begun.
    for awake in nodes[:3]:
        awake.process.send_signal(lab.signal.SIGSTOP)
    node.start()
for awake in nodes[:3]:
    awake.process.send_signal(lab.signal.SIGCONT)

lander, problems = rille.Client(nodes[0].dir), set()
for number in range(10):
    if lander.claim_any([f"site-{number}"], within=3):
        verdict(True, "a claim was granted")
    problems |= {problem for problem in lander.status().problems if "Claims" in problem}
verdict(bool(problems), f"10 claims were given up. The lander's problems: {sorted(problems)}")
