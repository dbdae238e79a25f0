# A stream's earlier boot was not relayed once the next had written

**Found by** a model fixer, as what was left of [a relay's bug](../other/far-node-deaf-after-origin-restart.md).

**How it showed.** A teammate held a living time-sensitive `all` record. Its origin lost power, and wrote another. A node that was away got only the second, behind a gap.

**Cause.** The origin cannot date its old records, so only teammates can send them. They did not, since the new record comes first and the old one must not follow it.

**Fix.** Teammates go on relaying the earlier boot, unless the next one sends it as [survivors](../time-sensitive/known-9.md). A record's number shows whether the listener has the one before it.
If not, the listener holds a boot's first records for 1.5 to 2 s, and for as long as earlier ones keep coming. It does not while P6 covers one of them, or the first would soon expire.
Types that live for 10 s or less do not outlast a reboot, and are as they were.

The first form relayed a backlog at two records a second. A far node that had only the old boot acknowledged it without naming it, and the relay entered that in the new one.
So a relay now begins with the new boot.

**Cost.** A node that joins a stream in a later boot gets its old records up to two seconds later.

**Still open.** A node that meets the origin alone, or gets a new record first, has a gap. It cannot tell these histories apart:

1. An absent teammate holds the earlier records, and comes before they expire.
2. Nobody holds them, or they have expired.

Waiting would keep every later record from its subscribers in the second, for as long as the type's expiry. Having the origin take its records back from a teammate would help only
where those two have met, and was not built.

**Tests.** The last three in `crates/core/tests/calls/urgent/air/restarts.rs`, of which one is an expected failure, and `tests/bugs/fixed/rebooted-origin-ends-relaying.py`.
