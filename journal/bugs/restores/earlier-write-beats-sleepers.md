# A write beats one that a sleeper makes later (open)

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

**Not built.** The disk could bound its lost past: renew the stamp, as for a new roster, before any version above a saved ceiling is sent. A log with its
stamp then needs only to start above that ceiling, and no epoch. That costs a new file every few seconds, and does nothing for real faults.

**Tests,** expected to fail: `a_group_that_has_missed_a_fault_wins_by_its_time`, and in `tests/bugs/open`, `ledger-4-earlier-write-beats-sleepers.py` and `lone-write-not-lifted-after-meeting-sleeper.py`.
