# The guide's loop filled the air with claims

**Found by** a model tester.

**How it showed.** Five idle rovers made 37 calls a second, which took 113 kbit/s. With a pause of 5 s they took 10.

**Cause,** from reading. Each `claim_any` that ends in `NoneFree` goes over the air, and the guide names no pause.

**Fix.** The guide's `work` sleeps for 2 s when it has no task. A pause in the node would delay a rover that has reason to ask again.

**Test.** `guides-loop-fills-air-with-claims`, which runs the guide's own text.
