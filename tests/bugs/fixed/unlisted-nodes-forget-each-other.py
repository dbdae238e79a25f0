"""Two robots at unlisted addresses have met through the base. They restart while that is off, and never meet again.

With --control the base stays on.
"""

import hosts_lab as hosts
import lab

machines = [hosts.Host() for _ in range(3)]
hosts.switch(machines)
for number, machine in enumerate(machines, 1):
    machine.run(f"ip addr add 10.0.0.{number}/24 dev radio")
base, *rovers = nodes = hosts.team(3, "--addresses", "10.0.0.1,,", "--interface", "radio")
for node, machine in zip(nodes, machines):
    node.start(*machine.enter)
lab.need(lambda: hosts.crosses(rovers[0], 2) and hosts.crosses(rovers[1], 2), 30, "no base was met")
lab.need(
    lambda: all(peer["link"].lower() == "up" for peer in rovers[0].json("status")["peers"]),
    30,
    "the rovers did not meet",
)
if not lab.CONTROL:
    base.stop()
lab.need(lambda: hosts.crosses(rovers[0], 2), 30, "the rovers did not go on")
for rover in rovers:
    rover.stop()
for rover, machine in zip(rovers, machines[1:]):
    rover.start(*machine.enter)
took = hosts.crosses(rovers[0], 20)
lab.verdict(took is not None, f"after the restart, a finding was replicated after {took} s")
