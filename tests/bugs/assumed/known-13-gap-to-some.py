#!/usr/bin/env python3
"""A record that the team has given up, and that a backup brings back, has its old id, and comes to no subscriber twice (P3).

a is backed up with a finding of which b has only heard. a loses its disk, and the team gives the finding up: it is lost, and a gap to b.
The backup is then put back, out of range. a's subscriber gets the finding under its receipt's id. Once the two meet, both subscribers
get a's next finding and nothing else, and the wait does not call the first replicated. --control: the disk is never lost.
"""
# Variants: --control

import os
import shutil

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
team.groups()
with a.client() as client:
    receipt = client.write("finding", "skylight", os.urandom(2_000_000))
a.stop()
shutil.copytree(a.dir / "log", team.home / "backup")
team.allowance[a.index, b.index] = 60_000
a.start()
team.join()
lab.need(lambda: not team.allowance, 30, "a sent b nothing")


def next_of(subscription: rille.Subscription) -> rille.RecordId | str:
    event = subscription.next(timeout=80)
    return event.id if isinstance(event, rille.Record) else "gap"


a.kill()
if not lab.CONTROL:
    a.wipe()
a.start()
team.join()
theirs = b.client().subscribe("finding")
got = [next_of(theirs)]
answers = [a.client().confirm(receipt, timeout=80)]
team.groups()
a.kill(), a.wipe()
shutil.copytree(team.home / "backup", a.dir / "log")
own = a.start().client().subscribe("finding")
got.append(next_of(own))
later = a.client().write("finding", "later", b"x")
team.join()
# A gap may come in pieces, each as far as b knows the record to reach.
got += [next_of(own), next(it for it in iter(lambda: next_of(theirs), None) if it != "gap")]
answers += [a.client().confirm(it, timeout=80) for it in (receipt, later)]
first = rille.Confirmation.RECEIVED if lab.CONTROL else rille.Confirmation.LOST
lab.verdict(
    got == [receipt.id if lab.CONTROL else "gap", receipt.id, later.id, later.id]
    and answers == [first, first, rille.Confirmation.RECEIVED],
    f"of {receipt.id} and {later.id}, b, a, a and b got {got}; the waits said {answers}",
)
