"""A lost disk's record that comes after a later disk's is marked as late, or as of unknown order (P3).

a loses its disk twice beside b, and writes a finding on each new one. It loses that too, and writes a third beside c, whose subscriber takes it.
a leaves, and c meets b. Expected: both earlier findings have `is_late`. --control: a has one fault less.
"""

import time

import rille

import values_lab as lab

team = lab.Team("abc", lab.TYPES)
a, b, c = team.start()
history = [("first", b), ("second", b), ("third", c)][lab.CONTROL :]
for key, teammate in history:
    a.kill()
    team.groups([a, teammate])
    a.wipe()
    a.start()
    a.client().wait_received(a.client().write("finding", key, b"x"), teammate.name, timeout=30)
    time.sleep(5)
findings = c.client().subscribe("finding")
assert findings.next(timeout=30).key == "third"
team.groups([b, c])
marks: dict[str, bool] = {}
while len(marks) < len(history) - 1:
    if isinstance(event := findings.next(timeout=60), rille.Record):
        marks[event.key] = event.is_late
lab.verdict(all(marks.values()), f"is_late: {marks}")
