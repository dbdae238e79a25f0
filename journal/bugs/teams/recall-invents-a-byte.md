# An origin that carried its own pruned records told of a byte that it had not written

**Found by** the saved case `everything-5338`, before the release that brought [recalls](../../recalls.md).

**How it showed.** After an ordinary sleep, a node with a sound disk refused reads as "catching up", and the team gave up one byte of its stream.

**Cause.** A writer with a hole in its present run tells of an end one byte past what is durable, so that it does not seem to have everything. Damage lowers what is durable, so that byte exists. A recall makes a hole and lowers nothing. Teammates then told the next boot of a byte that its disk lacked.

**Fix.** Only a hole beyond what is durable counts.

**Cost.** None.

**Test.** `an_origin_that_carries_its_own_pruned_record_tells_of_no_unwritten_byte`, and `everything-5338`.
