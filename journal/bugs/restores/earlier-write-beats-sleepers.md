# A write beats one that a sleeper makes later (reported after real faults)

**Found by** a model's reading of this journal, and shown on real processes by a model tester.

**How it shows.** One node is killed, gets `chown -R`, and writes a key. A sleeper wakes alone 20 s later and writes it too. The earlier write wins everywhere.

**Cause.** The suspected restore begins an epoch, and the sleeper stamps the one before. A real fault does the same.

**Tried: lifting.** The standing had the dates of the last eight epochs. A node with nobody in range held its bulk `latest` writes, and once answered
copied each into the epoch that the team was in at the write's time. That passed this bug's script, but
[lost confirmed writes](lifted-write-beats-later-one.md) that 0.6.0 keeps, so it was taken out.

**Tried: lifting by any node,** when it finds the two side by side. Both scripts held in ten runs of ten, but it [lost other writes](holes-in-lifting.md), and was taken out too. [The design](../../lifting.md) says what to try next.

**Tried: no epoch on a mere suspicion,** unless a teammate shows a past that the log lacks. `cp -a` of a backup from the last boot, over the node's files,
leaves the same disk as `chown -R`. If the first teammate lacks the lost past, the node gives its write the same version in both histories. In one that
must be below the sleeper's, 20 s later. In the other it must be above a lost write whose clock was an hour ahead. Writing it again when that turns up
is too late: a reader may have gone back to the lost value, and a reply loses to the copy. The promise covers that case, and
`tests/bugs/fixed/restore-like-chown-keeps-order.py` guards it. A prototype passed this bug's two scripts, and failed that one in both ways, so it was not kept.

**Fix.** The disk [bounds its lost past](../../version-limits.md), so `chown -R` starts no epoch. Held time-sensitive values keep their versions too.

**Cost.** One more fsync, of the directory, at most once a second while a node writes `latest` values, and in each commit of a key that is ahead of its clock. A start after a crash and `chown -R` waits up to a second.

**Tests.** `false_alarms.rs`: two of its tests failed while the simulated disk could show no bound. `ledger-4-earlier-write-beats-sleepers`, `lone-write-not-lifted-after-meeting-sleeper`
and `restore-like-chown-keeps-order` each held in ten runs of ten.

**What is left.** A lost, damaged, restored, copied or moved disk still starts an epoch. So does `chown -R` with a clock that has gone back, on a newcomer that has met nobody, on a log of 0.6.0, or on a node that has missed an epoch.

The later write is then [reported as a conflict](../../conflicts.md). The tests are `conflicts.rs`, and two scripts in `tests/bugs/assumed`.
