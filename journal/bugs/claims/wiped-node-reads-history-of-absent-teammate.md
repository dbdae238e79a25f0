# A wiped node read every claim message that was kept for an absent teammate

**Found by** the audit.

**How it showed.** It voted after 26 s for 3,500 claims.

**Cause.** Messages were pruned only once every voter and member had them.

**Fix.** A node sends a snapshot after 8 KiB of messages, or four times its last snapshot. Holders keep only so much for absent teammates as has one, so a mule's cargo still stands by itself. What is kept grows with the tasks, because skipping to snapshots had been slower with 3,000 of them. Streams of under 32 KiB are kept whole.

**Cost.** Up to a quarter more bytes of claim messages. A teammate that returns after so many waits some seconds for the gap to be noticed.

**Test.** `a_wiped_node_reads_no_long_history_while_a_teammate_is_absent` reads 71 of 787 kB. It had wiped the node while the calls were still running, and so counted new messages too. It now waits for their end, with the same limit, and reads 934 kB with the fix taken out. `a_mule_that_has_pruned_a_long_history_still_brings_a_grant_in_one_tour` plays the mule.
