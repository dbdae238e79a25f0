# Rovers call from a fallback address that they share (open)

**Found by** a model tester.

**How it showed.** With five such rovers, up to 193 of 360 deliveries were not in time. 0.8.0 had none.

**Cause,** from reading. A rover draws its source at random, and keeps it once it is answered. So several talk from one address, and take its ARP entry from each other.

**Test.** `tests/bugs/open/rovers-call-from-shared-fallback-address.py`.
