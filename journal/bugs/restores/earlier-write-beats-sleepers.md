# A write beat one that a sleeper made later

**Found by** a model's reading of this journal, and shown on real processes by a model tester.

**How it showed.** One node is killed, gets `chown -R`, and writes a key. A sleeper wakes alone 20 s later and writes it too. The earlier write won everywhere.
So it did after a real fault, for deletions and time-sensitive values, and for a write that the faulty node had held until a meeting.

**Cause.** The fault begins an epoch, and the sleeper stamps the one before.

**Tried: lifting unsent writes.** A node with nobody in range held its writes, and copied each into the epoch that the team was in at the write's time. That
[lost confirmed writes](lifted-write-beats-later-one.md) that 0.6.0 keeps, so it was taken out.

**Tried: no epoch on a mere suspicion.** `cp -a` of a backup from the last boot leaves the same disk as `chown -R`, and the lost past may have a clock that was an hour ahead.
A prototype passed this bug's two scripts, and failed `restore-like-chown-keeps-order`.

**Fix.** [Any node lifts the later value](../../lifting.md) when it finds the two side by side. A held time-sensitive value keeps its time when it is written again.

**Cost.** Subscribers that had the value get it once more. Each node that meets the two before it has a copy makes one, so a contested value can cross the air several times.
A standing has 8 bytes for each of the last nine faults. A new disk whose clock is behind no longer beats teammates' earlier values that it has not regained.

**What is left.** A value is not lifted across a later fault of its own origin, nor across more than eight faults, nor across one from before this release.

**Tests.** `crates/core/tests/calls/missed_faults.rs`, and in `tests/bugs/fixed`, `ledger-4-earlier-write-beats-sleepers.py` and `lone-write-not-lifted-after-meeting-sleeper.py`.
The two scripts and `a_group_that_has_missed_a_fault_wins_by_its_time` were expected failures before.
