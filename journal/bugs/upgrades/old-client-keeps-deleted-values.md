# A client of 0.7.0 keeps the values of a deleted prefix (open)

**Found by** a model's review.

**How it showed.** It was read in the changelog, and not run. Such a client takes a prefix's deletion for one key's. [Its commands](../commands/child-keeps-dead-callers-command-waiting.md) can also run after it has died.

**Cause,** from reading. The node accepts clients that do not know `is_prefix`.

**Test.** None.
