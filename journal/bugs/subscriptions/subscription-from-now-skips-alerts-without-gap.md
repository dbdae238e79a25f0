# A subscription from now skipped alerts without a gap

**Found by** a model tester.

**How it showed.** A node had missed three alerts. Another program brought a token from a node that had them, and got the next. A subscription from now then never got the three.

**Cause.** [An earlier fix](from-now-gets-record-that-others-had.md) put the present past any record that a subscriber had been given. It took a token for proof that this node once had the records before that.

**Fix.** Only a token that has never read that type on another disk counts. A token keeps such a stamp for a time-sensitive stream, so that it is still known after a resumption or a restart.

**Not chosen.** Dropping the earlier fix brings its bug back. A gap at the start would hide records that do arrive. Saving how far each stream has come would add to every commit.

**Cost.** After a restart, a subscription from now can get a record that only such travelled tokens have had.

**Test.** `from_now_gets_the_records_that_its_node_has_missed_whatever_tokens_others_bring`.
