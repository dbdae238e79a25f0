# Full teams were still draining minutes after their load (open)

**Found by** a model tester.

**How it showed.** In [the record check](../../record-check.md), seed 140003 was cut off without a verdict. Its debts had stood at 5 to 7 MB for three minutes.

**Cause.** Not traced.

**Test.** None.
