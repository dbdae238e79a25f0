# Known fault 23: a wrong floor reaches beyond its key

**Found by** reading, and by model testers of clients and of values.

**Fixed.** A wrong `after` on a [`none` write](../other/local-records-advance-clock.md) now affects only its key, and a [foreign token](../subscriptions/foreign-token-stops-reads.md) nobody else.

One on a shared time-sensitive write moved the clock of all those types, on every node that heard of it. It now [stays with its key](../time-sensitive/burst-of-poses-beats-later-write.md).

[A burst](../waits/fast-type-keys-wait-after-restart.md) no longer gets further ahead than any restart puts the clock.

**What stays.** A boot's clock starts above every version that its node has given or shown, and a node that has lost its disk above all that a teammate knows. So a restart
passes the lead on to all keys, and from there to listeners. Until the wall clocks have caught up, of two writes that have not heard each other the later need not win. And a wrong
floor under the node's own name makes the node catch up once.

**Why.** A floor names no boot. In one history it is made up, and in another it is true and the disk was put back without a sign. The node is the same in both.
In the second it must stamp the write above the floor and stop answering, or values go back. Refusing the write would stop a rover's poses after a disk fault.

Keeping the lead to its key across a restart is not impossible, but was not built. Listeners and tokens order an origin's boots by the highest version over all keys, so the
next boot's records would pass for old ones. Leaving the marked versions out of that order fails after a lost disk: no neighbour would tell the origin of them, and readers' floors
would hide its next values of that key for as long as the lead. It takes echoes for each key, and leads on the disk, which a listener must save before it shows the value. A wrong floor on a pose would so cost each pose an fsync at
every listener, and [one such wait](../time-sensitive/brief-loser-returns-after-restart.md) has been measured to break the deadline on a slow disk. What remains needs a floor that no node gave out, and harms as much as one fast wall clock does.

**Tests.** `a_wrong_floor_stays_with_its_time_sensitive_key_and_a_listener_still_beats_that` in `crates/core/tests/calls/pace.rs`, and
`tests/bugs/fixed/known-23-wrong-floor-moves-time-sensitive-clock.py`. `tests/bugs/open/known-23-restart-spreads-wrong-floor.py` is expected to fail.
