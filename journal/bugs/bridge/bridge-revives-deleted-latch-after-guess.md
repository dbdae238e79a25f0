# After a wrong guess at a type, the bridge saved a deleted map again

**Found by** a model tester. [The guess](bridge-does-not-start-on-new-disk.md) caused it, and no release has it.

**How it showed.** An operator deleted a transient-local map. The rover's node then got a new disk, and started out of reach. Once it had the revision with the map's type, every node had the map again.

**Cause.** After a wrong guess the bridge removed the topic's ledger, which earlier runs with the true type had kept too. So the publisher's history looked new.

**Fix.** The ledger stays. If a run writes under a wrong guess, it notes that this has replaced the first publisher's message.

**What is left.** That first message is then written again, even if it had been deleted. This takes a second publisher that sends during the guess.

**Test.** `bridge-revives-deleted-latch-after-guess`.
