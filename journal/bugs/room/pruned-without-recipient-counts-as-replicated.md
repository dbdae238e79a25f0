# `wait_replicated` said True for a record that no other node ever had

**Found by** a model tester of the operator's tools.

**How it showed.** A type's only recipient was retired, or was the writer. The writer pruned for room, and `to` then named another node. The wait for a pruned record, which had said `expired`, now succeeded.

**Cause.** With nobody to take them, the origin pruned records without an acknowledgement. The new recipient skipped them as pruned, and what was pruned counted as replicated.

**Fix.** The origin gives up what it prunes while no teammate is left to take it, except what it has noted as replicated. That [gave up too much](../waits/replicated-records-given-up-with-recipient.md), and has been narrowed.

**Cost.** That note is saved every 30 s. So a record that was replicated just before its last recipient was retired stays `expired` too. What was pruned before this version is not noted.

**Test.** `what_was_pruned_without_a_recipient_is_not_replicated_to_a_later_one` in `crates/core/tests/calls/recipients.rs`.

**Replaced** by [the pair](../../acknowledgements.md). The origin notes and gives up nothing when it prunes.
