# Fast teammates jam a slow one

**Found by** a model tester.

**How it showed.** Three nodes were on a switch, and a rover behind 1 Mbit/s. 30 to 59 of 100 warnings reached it late. With 1 Mbit/s declared, none did.

**Cause.** `Links::rate` took the highest rate that listeners told, unless it was a lone one.

**Fix.** A broadcast goes by its slowest listener, and the others get their bulk by pipes. Below 1 Mbit/s, nobody raises a rate that its finder still measures. [auto-evidence](../../auto-evidence.md) has the runs and the costs.

**Test.** `shapers::fast_teammates_do_not_jam_a_slow_bridge`, and `tests/bugs/fixed/fast-teammates-jam-slow-one.py`.
