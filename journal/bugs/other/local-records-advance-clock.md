# Local records moved the clock of time-sensitive types

**Found by** model testers of clients and of values. It is part of known fault 23.

**How it showed.** 60,000 `none` records put a node's time-sensitive versions 60 s ahead, so its "go" beat a teammate's "stop" of 6 s later. One wrong
`after` on a `none` write moved the whole team's clock by a year.

**Cause.** `none` types took their versions from the clock that time-sensitive types share across the team, and each record added a millisecond.

**Fix.** A `none` type that is not time-sensitive is now stamped for each key, as bulk `latest` types are. A time-sensitive one has a counter
that follows the shared clock and never moves it.

Two parts of known fault 23 stay. A wrong `after` on a shared time-sensitive write still moves the team's clock, as do more than 1,000 such
writes a second: the protocol orders an origin's boots by one version for all its keys. And a wrong floor still makes its node catch up
once. A floor names no boot, so a node with an intact disk and a foreign floor cannot be told from one that was restored without a sign
and is shown a true one. In the second, answering other clients would give them old values.

**Cost.** One search of the table for each `none` write. Their versions order the values of one key only, as the manual says.

**Tests.** `local_records_move_no_version_of_a_shared_type` in `crates/core/tests/calls/tokens.rs`.
