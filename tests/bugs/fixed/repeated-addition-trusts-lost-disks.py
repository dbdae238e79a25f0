#!/usr/bin/env python3
"""Disk faults that nodes notice "take nothing from a task's holder", however many they are (claims.md: Assumptions).

m1 joins a team of five, and first starts while n2 and n3 are out of range. n4 is granted a task. Then n0, n1 and m1 lose their disks, and n0
and n1 meet n2 and n3 while n4 is away. m1's directory is made again by repeating the addition on n2. n2 claims the task.
Expected: no grant. `--control` removes the mark of a first start from m1's new directory, as the command does when it knows that m1 has run.
With `--two` the team has four founders and `disk_faults = 0`, and only n0 and m1 lose their disks.
"""
# Variants: --two

import shutil
import sys

import claims_lab as c
import lab

radio = c.Radio()
nodes = c.team(4, radio=radio, top="disk_faults = 0") if "--two" in sys.argv else c.team(5, radio=radio)
*losers, b, d, holder = nodes
c.start(nodes)
(m1,) = c.add(b, "m1")
size = len(nodes) + 1
c.need(lambda: all(len(node.voters()) == size and node.votes() for node in nodes), 30, "no growth")
radio.split([*losers, holder, m1], [b, d])
c.start([m1], 20)
first = holder.ask("claim", "site")
assert first["outcome"] == "granted"
for node in [*losers, m1]:
    node.kill()
shutil.rmtree(m1.dir)
radio.split([*losers, b, d, m1], [holder])
for node in losers:
    node.wipe()
    node.start()
c.need(
    lambda: all(len(node.voters()) == size for node in losers), 30, "the new disks do not learn the roster"
)
made = b.ask("team", "change", "--add", "m1", "--into", b.dir.parent, timeout=15)
if made.get("outcome") != "changed":
    lab.verdict(made.get("outcome") == "pending", f"the addition says {made}")
mark = m1.dir / "first-start"
if c.CONTROL:
    mark.unlink(missing_ok=True)
is_first = mark.exists()
m1.start()
second = b.ask("claim", "site", timeout=15)
lab.verdict(
    second.get("outcome") != "granted",
    f"m1's new directory was marked for a first start: {is_first}; {holder.name} got {first}, and runs: {holder.is_running()}; {b.name} got {second}",
)
