# A rover keeps its old source after a change of the IPv6 prefix (open)

**Found by** a model tester.

**How it showed.** 54 of 160 warnings were lost. 0.8.0 lost none.

**Cause,** from reading. The rover keeps to the old source, which is on the same device. Its copy from the new one comes second, and the base drops that as a repeat.

**Test.** `tests/bugs/open/new-prefix-keeps-old-source.py`.
