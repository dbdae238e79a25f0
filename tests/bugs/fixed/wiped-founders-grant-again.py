#!/usr/bin/env python3
"""Three founders grow to seven. A newcomer holds a task. The founders get blank logs, and wake out of the others' range.

Every node notices its fault, and four of seven disks are left, so one of each majority. Expected (claims.md:
Assumptions): the task is not granted again.

--two: two founders grow to five, and both lose their logs.
--control: one founder fewer loses its log.
"""
# Variants: --two

import sys
import time

import claims_lab as c
import lab

TWO = "--two" in sys.argv
radio = c.Radio()
founders = c.team(2 if TWO else 3, radio=radio)
c.start(founders)
newcomers = []
for names in [("n3",), ("n4", "n5")] if TWO else [("n3", "n4"), ("n5", "n6")]:
    newcomers += [node.start() for node in c.add(founders[0], *names)]
    size = len(founders) + len(newcomers)
    c.need(
        lambda: all(node.votes() and len(node.voters()) == size for node in founders + newcomers),
        60,
        "no growth",
    )
first = newcomers[0].ask("claim", "site")
if first.get("outcome") != "granted":
    c.give_up(f"{first}")
time.sleep(3)
c.say("roster:", founders[0].status()["roster"], "n3:", first)
for node in founders:
    node.stop()
radio.split(founders, newcomers)
for node in founders[: -1 if c.CONTROL else None]:
    node.wipe()
for node in founders:
    node.start()
second = founders[0].ask("claim", "site", timeout=15)
status = founders[0].status()
c.say("roster:", status["roster"], "problems:", status["problems"])
again = newcomers[0].ask("claim", "site", timeout=10)
radio.heal()
time.sleep(10)
c.say(
    "after they meet:",
    {node.name: node.ask("claim", "site", timeout=5) for node in (founders[0], newcomers[0])},
)
lab.verdict(second.get("outcome") != "granted", f"n0 is told {second}, and n3 then {again}")
