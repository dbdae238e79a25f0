# A raised value stayed below a later part of its node's lost past

**Found by** a model tester who reviewed [the first fix for a second raise](restart-raises-value-above-successor.md), which caused it.

**How it showed.** A new disk's value was raised, and its node restarted. A teammate that knew a higher past then kept the lost disk's older value, though `wait_received` was true.

**Cause.** That fix exempted a raised value from every echo of a later boot.

**Fix.** Only echoes up to the highest raised version are ignored.

**Test.** `tests/bugs/fixed/raised-value-stays-below-later-past.py`.
