# A node that had skipped pruned records handed its gap to later new disks

## Who found it
A model tester of the operator's tools.

## How it showed
One node skipped what a rover had pruned, while two landers that held it were away. Later a lander got a new disk, and ended with 2 to 8 of 40 samples, although the other lander was in range.

## Cause
A skip is stored as a void, and voids were sent to whoever lacked those bytes. Only a loss that the team has agreed on may spread so.

## Fix
A void of an `all` run that is not known to be lost is never sent. Summaries count it as pruned, so each listener decides for itself, by its own neighbours. A restored disk may hold records
before such a void, and counts it only once its neighbours have those.

Claim messages still spread their voids, since a snapshot makes up for them. So does a skip among more than three losses of one run, which cannot be told from those.

## Cost
A new disk whose only neighbours have skipped waits as it does for any pruned bytes, for 30 s if a teammate is away.

## Test
`a_node_that_has_skipped_pruned_records_does_not_hand_on_its_gap` and the test after it in `crates/core/tests/calls/gaps.rs`.
