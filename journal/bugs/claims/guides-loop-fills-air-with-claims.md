# The guide's loop fills the air with claims (open)

**Found by** a model tester.

**How it showed.** Five idle rovers made 37 calls a second, which took 113 kbit/s. With a pause of 5 s they took 10.

**Cause,** from reading. Each `claim_any` that ends in `NoneFree` goes over the air, and the guide names no pause.

**Test.** `tests/bugs/open/guides-loop-fills-air-with-claims.py`.
