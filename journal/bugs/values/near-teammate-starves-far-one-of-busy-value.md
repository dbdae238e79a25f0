# A near teammate starves a far one of a busy value (open)

**Found by** a model tester.

**How it showed.** A value of 7 kB was rewritten at 5 Hz on 1 Mbps. A voter that heard 60% of the frames got 1 or 2 of 99 versions, and 23 to 27 once the near teammate was out of range. 0.8.0 did the same.

**Cause.** Not traced. Probably the version that is crossing is voided once any teammate has passed its successor.

**Test.** `tests/bugs/open/near-teammate-starves-far-one-of-busy-value.py`.
