"""Two founders grow to three, and the newcomer holds a task. The founders wake blank, out of its range.

Expected: a claim is never granted twice. `--control` leaves one founder its `newcomers.toml`.
"""

import claims_lab as c
import lab

radio = c.Radio()
founders = c.team(2, radio=radio)
c.start(founders)
holder = c.add(founders[0], "n2")[0].start()
c.need(lambda: all(node.votes() and len(node.voters()) == 3 for node in [*founders, holder]), 60, "no growth")
first = holder.ask("claim", "site", timeout=60)
if first["outcome"] != "granted":
    c.give_up("no first grant")
for node in founders:
    node.stop()
    node.wipe()
for node in founders[1 if c.CONTROL else 0 :]:
    (node.dir / "newcomers.toml").unlink()
radio.split(founders)
for node in founders:
    node.start()
second = founders[1].ask("claim", "site", timeout=30)
lab.verdict(second["outcome"] != "granted", f"the newcomer is answered {first}, and a founder {second}")
