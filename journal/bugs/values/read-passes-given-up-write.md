# A read passed a write that had been given up

**Found by** a model tester of the clients.

**How it showed.** A program gave up a write while its node was paused, and read the key. It got no value, and the value appeared after that.

**Cause.** The manual said that such a call comes before "any later call" on its key. [The order](../claims/timed-out-release-runs-after-claim.md) was built for calls that change the key, as the `.proto` says.
No released version promised more.

**What changed.** The manual now says what the `.proto` does. Ordering reads too was weighed and not built: every read of a busy key would wait for an fsync, and would send back each write that it has overtaken.
To settle a key, write or delete it.
