# A held deletion deleted nothing if its node wrote the key again

**Found by** a model tester of values.

**How it showed.** A node on a new disk deleted a tile and wrote it anew before it met a teammate. A teammate's older value stayed
everywhere, though every node had acknowledged the deletion.

**Cause.** The end of a hold copied no tombstone whose key had a later write, for fear that the copy would delete that write. The
tombstone kept its version of epoch 0, below the team's values.

**Fix.** Both are copied in one batch, the tombstone first, so a power cut keeps both copies or neither. I first copied the write and
then the tombstone. Subscribers then got the write twice, and the wait for the deletion could end before it had arrived.

**Cost.** One more record.

**Test.** `a_held_deletion_removes_teammates_values_although_its_node_has_written_the_key_again`.
