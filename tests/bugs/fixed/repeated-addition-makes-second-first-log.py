#!/usr/bin/env python3
"""Disk faults that nodes notice "take nothing from a task's holder", however many they are (claims.md: Assumptions).

m1 joins a team of three, and first starts while n1 is out of range. n2 is granted a task. Then n0 and m1 lose their disks, and n0 meets n1
while n2 is away. m1's directory is made again by repeating the addition on n0. n1 claims the task.
Expected: no grant. `--control` removes the mark of a first start from m1's new directory, as the command does when it knows that m1 has run.
"""

import shutil

import claims_lab as c
import lab

radio = c.Radio()
nodes = a, b, holder = c.team(3, radio=radio)
c.start(nodes)
(m1,) = c.add(a, "m1")
c.need(lambda: all(len(node.voters()) == 4 and node.votes() for node in nodes), 30, "no growth")
radio.split([a, holder, m1], [b])
c.start([m1])
first = holder.ask("claim", "site")
assert first["outcome"] == "granted"
a.kill()
m1.kill()
a.wipe()
shutil.rmtree(m1.dir)
radio.split([a, b, m1], [holder])
a.start()
c.need(lambda: len(a.voters()) == 4, 30, "n0 does not learn the roster")
made = a.ask("team", "change", "--add", "m1", "--into", a.dir.parent, timeout=15)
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
    f"m1's new directory was marked for a first start: {is_first}; n2 got {first}, and runs: {holder.is_running()}; n1 got {second}",
)
