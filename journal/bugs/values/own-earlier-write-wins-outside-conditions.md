# A node's lost write beat its later one, after an unannounced image or faults back to back

**Found by** a model's reading of this journal.

**How it showed.** An image is put back unannounced with a clock that has gone back, or a node loses several disks before the team has met. It writes a key and restarts. Its lost, earlier write won.

**Cause.** Across a restart, a node wrote a value again only if it had noticed the fault, and the lost value was of no later epoch.

**Fix.** The wall clock decides what the disks cannot. A write since a noticed fault beats a lost one with an earlier time, in any epoch. After an unnoticed one, it beats a lost one whose time has yet to come.

**What is left.** If the lost value's time has come by the meeting, the disks and clocks are those of `two_silent_restores_with_right_clocks_end_with_the_newer_value`, where it is the newer. The wait then says so, and status counts it.
A teammate can show the lost value until the origin has met it.

**Cost.** None.

**Tests.** `a_write_after_an_unnoticed_restore_wins_across_a_restart` and `a_write_after_faults_back_to_back_wins`, which were expected failures before.
