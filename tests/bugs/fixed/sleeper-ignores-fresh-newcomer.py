"""A node sleeps through a change, and wakes beside only the newcomer, which has never met the team.

Expected: while two awake neighbours have a link, records are replicated. `--control` has the sleeper awake during the
change. With `--edited` the newcomer's list has been changed by hand, and the sleeper must not take it up.
"""
# Variants: --edited

import sys

import claims_lab as c
import lab

radio = c.Radio()
*rest, sleeper = nodes = c.team(5, radio=radio)
c.start(nodes)
if not c.CONTROL:
    sleeper.stop()
(new,) = c.add(rest[0], "new")
listed = sleeper.dir / "newcomers.toml"
if c.CONTROL:
    c.need(listed.exists, 60, "no growth")
    sleeper.stop()
radio.split(rest, [sleeper, new])
if "--edited" in sys.argv:
    # Without a log it would refuse that list. Nobody is awake in its range.
    new.start()
    new.stop()
    own = new.dir / "newcomers.toml"
    own.write_text(own.read_text() + '\n[[node]]\nname = "other"\n')
sleeper.start()
new.start()
if "--edited" in sys.argv:
    c.need(lambda: "not in this node's team" in str(sleeper.status()["problems"]), 60, "the two do not meet")
    lab.verdict(not c.until(listed.exists, 10), f"the sleeper has a list of newcomers: {listed.exists()}")
finding = new.call("put", "finding", "f", "v", "--received-by", "n4", "--timeout", "40s")
lab.verdict(finding.returncode == 0, f"beside n4, the newcomer's wait exits with {finding.returncode}")
