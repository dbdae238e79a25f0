"""A record from before a disk fault is marked as late on whichever node the token resumes (P3).

a writes a finding that b gets. a's disk is replaced, and it writes another alone. A subscriber takes that one on a, and resumes on b.
Expected: it gets the first as late. --control: b has got the second by then.
"""

import values_lab as lab

team = lab.Team("abc", lab.TYPES)
a, b, c = team.start()
team.join()
a.client().wait_received(a.client().write("finding", "first", b"x"), "b", timeout=30)
a.kill()
team.groups([b, c])
a.wipe()
a.start()
receipt = a.client().write("finding", "second", b"x")
with a.client().subscribe("finding") as findings:
    assert findings.next(timeout=30).key == "second"
    token = findings.token()
if lab.CONTROL:
    team.join()
    a.client().wait_received(receipt, "b", timeout=30)
record = b.client().subscribe("finding", token=token).next(timeout=30)
lab.verdict((record.key, record.is_late) == ("first", True), f"got {record.key}, late: {record.is_late}")
