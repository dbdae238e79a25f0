# A deleted or replaced value was sent to its end

**Found by** a model that tried Rille as a field team would.

**How it showed.** A value of 8 MB was deleted 5 s into its transfer. Another 8.35 MB were sent, and the deletion and a later value of
19 bytes waited 80 s.

**Cause.** An origin keeps a value that has begun to cross until a teammate acknowledges its successor, which lies behind it.

**Fix.** It gives that up if the unsent rest is over 8 KiB and over eight times the successor. No teammate can have the value whole, so
nothing replicated is lost. After a restart the rest is counted from the furthest acknowledgement. A node that spares a replaced value
for a slow neighbour applies the same test to what that neighbour lacks.

Two forms would have starved a busy key, by reasoning. The successor may be a small delta on a new large base, so its bases count.
And a program may write a small value just before each large one, so a value that a neighbour is in the middle of is spared first, and
judged at the next tick against what is current then.

**What is left.** A value that an absent teammate has acknowledged is still sent whole to a node that lacks it, until one of them has the
successor. A deletion itself [passes it as a copy](../../one-comparison.md).

**Tests.** `a_large_value_that_nobody_has_yet_is_sent_no_further_once_it_is_deleted_or_small` and the three after it, in `crates/core/tests/calls/level.rs`.
