#!/usr/bin/env python3
"""`rille retire` retires the node that it was given, and no running neighbour.

m1 and m2 join a team of three, and m1 dies. n0 gets a blank disk, and its newcomers.toml is written by hand with m2 before m1. It is told to
retire m1 while it is out of range, and then meets the team. Expected: m2 stays a voter. `--control` writes the list in the right order.
"""

import claims_lab as c
import lab

radio = c.Radio()
nodes = a, b, d = c.team(3, radio=radio)
c.start(nodes)
m1, m2 = c.add(a, "m1", "m2")
c.start([m1, m2])
c.need(lambda: all(node.votes() for node in nodes), 60, "no recovery")
m1.kill()
a.stop()
a.wipe()
order = ["m1", "m2"] if c.CONTROL else ["m2", "m1"]
(a.dir / "newcomers.toml").write_text("".join(f'[[node]]\nname = "{name}"\n' for name in order))
radio.split([b, d, m2])
a.start()
answer = a.ask("retire", "m1", "--yes", timeout=1)
radio.heal()
c.until(lambda: len(b.voters()) < 5, 20)
lab.verdict(
    "m2" in b.voters(), f"retiring m1 said {answer}; voters: {b.voters()}; m2 runs: {m2.is_running()}"
)
