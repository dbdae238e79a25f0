#!/usr/bin/env python3
"""Disk faults that nodes notice "take nothing from a task's holder", however many they are (claims.md: Assumptions).

One command adds m1 and m2 to a team of four. m1 first starts while n2 and m2 are out of range, and n3 is granted a task. Then n0, n1 and m1
lose their disks, and n0 and n1 meet n2 and m2 while n3 is away. m1's directory is made again by "the same command" on n2, which claims the task.
Expected: no grant. `--control` names only m1 in the repeated command.
"""

import shutil

import claims_lab as c
import lab

radio = c.Radio()
nodes = c.team(4, radio=radio)
*losers, b, holder = nodes
c.start(nodes)
m1, m2 = c.add(b, "m1", "m2")
c.start([m2])
c.need(lambda: all(len(node.voters()) == 6 and node.votes() for node in nodes), 60, "no growth")
radio.split([*losers, holder, m1], [b, m2])
c.start([m1])
first = holder.ask("claim", "site")
assert first["outcome"] == "granted"
for node in [*losers, m1]:
    node.kill()
shutil.rmtree(m1.dir)
radio.split([*losers, b, m2, m1], [holder])
for node in losers:
    node.wipe()
    node.start()
c.need(lambda: all(len(node.voters()) == 6 for node in losers), 60, "the new disks do not learn the roster")
spare = lab.FOLDER / "new"
others = [] if c.CONTROL else ["--add", "m2"]
made = b.ask("team", "change", "--add", "m1", *others, "--into", spare, timeout=15)
if made.get("outcome") != "changed":
    assert made.get("outcome") == "pending", made
    lab.verdict(True, f"the addition says {made}")
shutil.copytree(spare / "m1", m1.dir)
is_first = (m1.dir / "first-start").exists()
m1.start()
second = b.ask("claim", "site", timeout=20)
lab.verdict(
    second.get("outcome") != "granted",
    f"m1's new directory was marked for a first start: {is_first}; n3 got {first}, and runs: {holder.is_running()}; n2 got {second}",
)
