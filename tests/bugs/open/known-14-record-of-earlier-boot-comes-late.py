"""`all` records come in their origin's order (B3), also when the origin loses its disk in between.

a writes a finding that only c gets, and c goes out of range. a's disk is replaced, and it writes another, which b gets. Then c is back.
Expected: b's subscriber gets the first before the second. `--control` only restarts a.
"""

import values_lab as lab

team = lab.Team("abc")
a, b, c = team.start()
findings = b.client().subscribe("finding")
team.groups([a, c])
a.client().wait_replicated(a.client().write("finding", "first", b"x"), timeout=30)
a.kill()
team.groups([a, b])
if not lab.CONTROL:
    a.wipe()
a.start()
a.client().write("finding", "second", b"x")
keys = [findings.next(timeout=30).key]
team.join()
keys.append(findings.next(timeout=30).key)
lab.verdict(keys == ["first", "second"], f"the subscriber got {keys}")
