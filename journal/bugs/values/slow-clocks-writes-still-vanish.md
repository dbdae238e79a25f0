# A deleted prefix removes a slow clock's later writes, though their writer hears of it (partly open)

**Found by** a model tester.

**How it showed.** A rover woke 10 s behind, and wrote under a deleted prefix. Its wait said replicated, and no node had the value. The deletion had come by a carrier that was as slow, from a deleter that had woken as slow, or after the rover's next boot had the right time.

**Cause,** from reading. [The rescue](prefix-deletion-removes-later-writes-of-slow-clock.md) goes by the writer's own lag behind the deleter, which none of these shows. `Lags::corrected` also discards a known lag once the clock has been set.

**Fix.** A node tells its lag with its clock, a later comparison never lowers a lag, and a clock that is behind its own earlier readings has every unheard value rescued. That costs up to five more bytes in a slow node's item. A deleter whose clock has gone back, or a right clock that either has met, [shows the rest](../../slow-clocks.md#later-mends). Open (`--deleter-sleeps`): both clocks have only stood still.

**Test.** `tests/bugs/fixed/slow-clocks-writes-still-vanish.py`.
