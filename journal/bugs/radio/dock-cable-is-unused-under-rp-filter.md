# A dock's cable was not used under `rp_filter`

**Found by** a model tester of the change to [paths](../../paths.md), before that was released. Bulk crawled over the radio of 1 Mbit/s, beside a cable of 20.

**Cause.** An answer left from the address that the frame had come to, which was the radio's. The other host had no route to that on the cable, and dropped it.

**Fix.** A source is kept only if it is on the device of the host's route.

**Test.** `tests/bugs/fixed/dock-cable-is-unused-under-rp-filter.py`.
