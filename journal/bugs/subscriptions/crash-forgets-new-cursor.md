# A crash forgot a new cursor

**Found by** a model tester.

**How it showed.** A node was killed just after `subscribe` with a new cursor had returned. The subscription went on by its token, and what the program had not acknowledged was pruned.

**Cause.** The first message did not wait for the cursor's commit.

**Fix.** It does.

**Cost.** One fsync before a subscription from a cursor starts. After a lost disk the cursor still comes back only with the next acknowledgement.

**Test.** `crash-forgets-new-cursor` fails on the build before, and held in ten runs of ten.
