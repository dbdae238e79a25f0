# After a wrong guess at a type, the bridge saved a deleted map again

**Found by** a model tester. [The guess](bridge-does-not-start-on-new-disk.md) caused it, and no release has it.

**How it showed.** An operator deleted a transient-local map. The rover's node then got a new disk, and started out of reach. Once it had the revision with the map's type, every node had the map again.

**Cause.** After a wrong guess the bridge removed the topic's ledger, which earlier runs with the true type had kept too. So the publisher's history looked new.

**Fix.** The ledger stays, unless a run writes under the wrong guess. That replaces the first publisher's message, so all histories are then taken anew.
My first fix forgot only that one publisher's place. A model tester showed that teammates then ended on the older of two publishers' maps.

**What is left.** After such a write, the other publishers' messages come back even if they had been deleted. Writing to the publisher's own place would spare them, but the guess keeps only one message, and the others' would then follow it.

**Test.** `bridge-revives-deleted-latch-after-guess`, and `bridge-ends-on-older-publisher-after-guess`, whose `--deleted` is expected to fail.
