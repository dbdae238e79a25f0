# A time-sensitive read said "no value, in step" while a neighbour had one

**Found by** a model tester of clients.

**How it showed.** In 9 or 10 of 10 starts, for up to a second at 100 kbps.

**Cause.** For time-sensitive types `in_step` meant only that a frame had been heard.

**Fix.** These types now take part in the question that each boot asks. The neighbour notes its living values, and names the type once each has
been acknowledged, in that version or a later one, or has expired. A frontier also passes superseded versions that never arrived, so only the
newest and the young ones count. The asker then waits for the commit that posts them, and for the expiry of relayed values that it may not show.

Waiting out one expiry after a meeting would have needed no answer, but takes a minute for a type that lives for one. A digest of the values
never matches while a key is busy.

Status and the metric still speak of the other types only. A value of the node's own last boot is never sent back to it, so it may be out of step
in such a type for a whole expiry, with nothing wrong that an operator could mend.

**Cost.** A byte for each such type in the answer, and a few more questions and answers after each boot. The neighbour keeps a copy of each
living key until it is acknowledged.

**Tests.** `crates/core/tests/calls/urgent/air/level.rs`.
