# An entry that did not decode crashed the node at each start

**Found by** a model's review of the code.

**How it showed.** A table entry with a right checksum and bytes that do not decode, as bad memory or a bug would leave, made every start panic.

**Cause.** Decoding was an `expect`.

**Fix.** No way to read the table panics any more. Such an entry counts as missing, and is noted. A start that has met one begins again without it, as after damage, and teammates refill the node.
One that is met later is dropped by the next commit, which has the next start count as damaged. A pass that checks each tag against a list of types was not built: a mistake in that list would delete sound entries.

**Cost.** Such a start reads the log twice.

**Test.** `an_entry_that_does_not_decode_counts_as_damage` spoils each entry of a used log in turn. With one entry it was an expected failure before.
