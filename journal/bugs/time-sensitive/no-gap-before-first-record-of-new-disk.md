# A cursor passed a lost disk's records with no gap

**Found by** a model tester. Version 0.6.0 has it.

**Cause.** After a fault a stream went on with number 2, which makes a gap, only if the disk showed that it had written the type. An empty one shows nothing.

**Fix.** After any noticed fault, each type's next record is number 2.

**Cost.** A gap that stands for nothing, if the node had never written the type. It cannot know that.

**Test.** `cursor-skips-alerts-of-lost-disk-without-gap` showed in the tester's 6 runs of 6, and holds in 10 of 10, as does `--expired`.
