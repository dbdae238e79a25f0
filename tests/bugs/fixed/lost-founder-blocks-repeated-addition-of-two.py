"""A founder of three adds two nodes, and loses its disk with their directories before either has run.

Expected: the same command makes the directories again, as for replaced disks, and the team then claims. `--control` loses no disk.
"""

import shutil

import claims_lab as c
import lab

a, b, _ = founders = c.team(3, radio=c.Radio())
c.start(founders)
newcomers = c.add(a, "m1", "m2")
c.need(lambda: all(len(node.voters()) == 5 for node in founders), 60, "no growth")
a.kill()
for node in newcomers:
    shutil.rmtree(node.dir)
if not c.CONTROL:
    a.wipe()
a.start()
c.need(lambda: len(a.voters()) == 5, 60, "the new disk does not learn the roster")
made = b.ask("team", "change", "--add", "m1", "--add", "m2", "--into", b.dir.parent)
if made.get("outcome") != "changed":
    lab.verdict(False, f"the addition says {made}")
firsts = [(node.dir / "first-start").exists() for node in newcomers]
for node in newcomers:
    node.start()
# Three of five are then without their disks, and might have changed the team.
if not c.CONTROL:
    c.need(lambda: "Most voters" in str(a.status()["problems"]), 60, "status does not name the way out")
    a.call("resume", "--claims")
claim = b.ask("claim", "site", timeout=60)
lab.verdict(firsts == [c.CONTROL] * 2 and claim["outcome"] == "granted", f"first starts: {firsts}; {claim}")
