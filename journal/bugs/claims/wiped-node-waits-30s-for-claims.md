# A new disk waited 30 s before it skipped pruned claim messages

**Found by** a model that traced a swarm case.

**How it showed.** In a connected team, a wiped node answered no call about tasks for 31 s.

**Cause.** It waited for every teammate to say what it had pruned, which only neighbours do.

**Fix.** A snapshot makes up for claim messages, so the word of the well heard neighbours is enough.

**Cost.** None.

**Test.** `a_new_disk_waits_for_no_far_teammate_to_skip_pruned_claim_messages` failed without the fix.
