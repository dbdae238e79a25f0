"""A saved completion is carried out, though its node sleeps and is made a relay before a teammate has heard of it.

The node's computer shows no serial numbers, as a virtual machine. Out of range it completes its task, which is answered "saved".
The team makes it a relay. It reboots, and comes back.
Expected: the task is completed.
--within: it has given up a claim that its teammates carry through. Expected: the task is free.
--control: it is made an observer.
--no-reboot: another control, in which only the node's process restarts.
"""
# Variants: --within

import sys

import lab

lab.own_mounts()

from claims_lab import CONTROL, Radio, give_up, need, team, until

WITHIN = "--within" in sys.argv
radio = Radio()
rover, rival, *others = nodes = team(5, radio=radio)
machine = lab.on_machine({"eth0": "02:00:00:00:00:01"}, {})
rover.start(*machine)
for node in nodes[1:]:
    node.start()
need(lambda: all(node.votes() for node in nodes), 40, "the nodes do not all vote")
rover.ask("claims", "--mine")

if WITHIN:
    radio.linked = lambda _, listener: listener != int(rover)
    answers, wanted = [rover.ask("claim", "pit", "--within", "2s")], ["given-up"]
    radio.split(nodes[1:])
else:
    answers, wanted = [rover.ask("claim", "pit")], ["granted", "saved"]
    radio.split(nodes[1:])
    answers.append(rover.ask("complete", "pit", "--no-wait"))
answers.append(rival.ask("team", "change", "--set", rover.name, "--role", "observer" if CONTROL else "relay"))
if [each["outcome"] for each in answers] != [*wanted, "changed"]:
    give_up(str(answers))

rover.stop()
rover.start(*machine if "--no-reboot" in sys.argv else lab.on_machine({"eth0": "02:00:00:00:00:01"}, {}))
radio.heal()
holds = until(
    lambda: rival.ask("claim", "pit")["outcome"] == ("granted" if WITHIN else "already-completed"), 30, 1
)
status = rover.status()
lab.verdict(
    holds,
    f"a teammate's claim: {rival.ask('claim', 'pit')}. n0 has pending {status['pending_claims']}, and the problems {status['problems']}",
)
