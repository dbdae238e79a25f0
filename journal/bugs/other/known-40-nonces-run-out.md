# Nonces could be used twice

**Found by** a model's review of the design's assumptions.

**How it showed.** By reading. A stamp has 40 bits, so after 4.4 years of one boot nonces repeated, and teammates dropped its frames.

**Fix.** The core sends nothing once its stamps have run out. After four years it tells its driver, and the daemon starts a new boot as it
does after a failed commit. That step of the daemon has no test, since its clock cannot be moved so far.

**Still open.** A snapshot of a running node's memory that is resumed twice reuses nonces. Both copies have the same state and see the same
clock, so neither can tell. Only random bytes in every nonce would help, or a cipher that survives reuse, and neither was tried.

**Cost.** Half a second without a node, once in four years.

**Test.** `crates/core/tests/calls/urgent/air/nonces.rs`.
