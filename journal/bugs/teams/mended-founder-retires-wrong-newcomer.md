# A founder that was put right retired another newcomer than it had been told to

**Found by** a model tester of fixes. The fix of [second-newcomers-table-strands-node](second-newcomers-table-strands-node.md) caused it.

**How it showed.** A founder took the second newcomer for the fifth founder, and `rille retire` of that one stayed pending there. Once the founder had the true list, the team retired the first newcomer.

**Cause.** The log was accepted since its records were of true founders alone. A retirement names a place too.

**Fix.** A log that has asked to retire a node beyond the true founders is refused, where the two lists differ.

**Cost.** Such a node does not start on the true list, as in 0.4.0. Its records can be exported with the old one.

**Test.** `tests/bugs/fixed/mended-founder-retires-wrong-newcomer.py`.
