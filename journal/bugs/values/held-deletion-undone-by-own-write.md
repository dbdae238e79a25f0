# A held deletion deleted nothing if its node wrote the key again

**Found by** a model tester of values.

**How it showed.** A node on a new disk deleted a tile and wrote it anew before it met a teammate. A teammate's older value stayed
everywhere, though every node had acknowledged the deletion.

**Cause.** The end of a hold copied no tombstone whose key had a later write, for fear that the copy would delete that write. The
tombstone kept its version of epoch 0, below the team's values.

**Fix.** Both are copied in one batch, the tombstone first, so a power cut keeps both copies or neither. I first copied the write and
then the tombstone. Subscribers then got the write twice, and the wait for the deletion could end before it had arrived.

A model tester of values then found `held-deletion-lost-while-copying`. A write that comes while the copies are being made is of the new epoch
already and needs no copy, so the batch was never made. Such a tombstone is now copied alone, at no higher a version than that write. It does not wait
for the key to be at rest, which a busy key never is. Deletions that are on their way to the table are tracked apart from writes, so that the hold cannot
end before one has been copied.

**Cost.** One more record. A tombstone that is copied alone follows the write, so subscribers get that write again after the deletion, and a wait for the
deletion can end with that write.

**Tests.** `a_held_deletion_removes_teammates_values_although_its_node_has_written_the_key_again` and
`a_held_deletion_removes_teammates_values_although_its_key_is_written_while_the_hold_ends`.
