# Refilling a voter at the limit of names fails commits (open)

**Found by** a model tester, on five voters with disks of 12 MiB. It is not traced.

**Test.** `tests/bugs/heavy/new-disk-at-name-limit-fails-commits.py`.
