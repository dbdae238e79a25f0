# A Python want hangs on many deleted prefixes

**Found by** a model tester.

**How it showed.** A want took 21 s for 12,000 deleted prefixes, and a subscription 0.2 s.

**Cause,** from reading. `AsyncWant.next_received` in `python/src/rille/_wants.py` copies all of `_given` at each deleted prefix. The Rust client takes a range.

**Fix.** The want prunes by its floors, and only once half as many changes have come as it has entries. The script's program worked for 0.2 s.

**Test.** `tests/bugs/fixed/python-want-hangs-on-deleted-prefixes.py`.
