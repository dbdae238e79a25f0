"""A subscriber is told of the break that a lost disk makes in an `all` stream, and of each record that comes late (P3).

a writes a finding that only c gets, and c goes out of range. a's disk is replaced, and it writes another, which b gets. Then c is back.
Expected: b's subscribers, in Python and `rille sub`, get the second after a break, the first as late, and a third as usual.
--control: a only restarts. --urgent: the type is time-sensitive, so each disk's first record follows a gap.
"""
# Variants: --urgent, --control

import json
import subprocess
import sys

import rille

import values_lab as lab

URGENT = "--urgent" in sys.argv
ALERTS = '[[type]]\nname = "finding"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "10min"\n'
team = lab.Team("abc", ALERTS if URGENT else lab.TYPES)
a, b, c = team.start()
findings, got = b.client().subscribe("finding"), []
expected = ["second follows_break", "first is_late", "third"]
if lab.CONTROL:
    expected = ["first", "second", "third"]
elif URGENT:
    expected = ["gap", "second", "gap", "first is_late", "third"]
command = [lab.RILLE, "sub", "finding", "--json", "--count", str(len(expected)), "--node", b.dir]
lab.started.append(printer := subprocess.Popen(command, stdout=subprocess.PIPE))


def describe(key: str, has) -> str:
    return " ".join([key, *filter(has, ["follows_break", "is_late"])])


def read_until(key: str) -> None:
    while not any(line.startswith(key) for line in got):
        event = findings.next(timeout=60)
        is_gap = isinstance(event, rille.Gap)
        got.append("gap" if is_gap else describe(event.key, lambda name: getattr(event, name)))


team.groups([a, c])
a.client().wait_replicated(a.client().write("finding", "first", b"x"), timeout=30)
a.kill()
team.groups([a, b])
if not lab.CONTROL:
    a.wipe()
a.start()
a.client().write("finding", "second", b"x")
read_until("second")
team.join()
read_until("first")
# Until a has heard of its lost disk, nobody can tell which of the two is the later (api.md).
for event in a.client().subscribe("finding"):
    if getattr(event, "key", None) == "first":
        break
a.client().write("finding", "third", b"x")
read_until("third")
lines = map(json.loads, printer.communicate(timeout=60)[0].splitlines())
printed = [describe(line.get("key", "gap"), line.get) for line in lines]
lab.verdict(got == printed == expected, f"the subscriber got {got}, and the command printed {printed}")
