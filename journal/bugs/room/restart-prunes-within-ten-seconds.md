# A restarted node pruned within its first ten seconds

## Who found it

The audit, in one run. The finding was first [taken for the audit's mistake](../../test-corrections.md#the-audits-cursor-on-a-new-disk), until a model reviewed that.

## How it showed

A node on a new disk saved 2.3 MB of local records, reopened its log for a newcomer, and pruned them within a second. Its subscriber came back after two, and got a gap.

## Cause

The [wait for subscribers](restart-prunes-under-open-subscription.md) was firm only for records of the latest boot. Once room ran out, the node took an absent subscriber to
have read all from before the restart. That is wrong for the last records before a crash, and for a whole boot if the subscriber was away for two restarts.
And a new disk has no note that there were subscribers, so it did not wait at all.

## Fix

For 10 s nothing is pruned that a subscriber can ask for. A disk that is behind counts as having had subscribers.

## Cost

A node that had subscribers or a disk fault, and is given more than its free room in its first 10 s, refuses writes until they are over. Pruning
keeps a quarter of the budget free, up to a limit. A node that restarts more often than every 10 s does not prune.

## Tests

`a_subscription_that_does_not_come_back_gives_way_to_writes`, which had expected the early gap, and `a_new_disk_waits_for_the_subscribers_of_the_old_one`, in
`crates/core/tests/calls/budget/pruning.rs`.
