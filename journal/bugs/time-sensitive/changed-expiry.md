# A changed `expiry` repeated records, or filled the disk

**Found by** model testers.

**How it showed.** After 10 minutes, 2 s and 10 minutes again, subscribers got five records twice, and a command ran twice. One record from before a day was lowered to 2 s kept all later ones from being pruned.

**Cause.** Birth notes kept the old end of life. Marks died by the new one, and pruning takes only a prefix.

**Fix.** A boot saves the shorter life in the notes. A teammate that has not restarted still holds the records, so marks last for the longest `expiry` that the disk has known.
Keeping a mark while records name its boot was tried first, and failed `tokens_and_cursors_keep_the_marks_of_one_lifetime`: the origin's running time lags after crashes.
A raised `expiry` no longer drops survivors on a host that has been up for less than it.

**Cost.** After a lowering, tokens keep more marks than they need, up to 256 of a stream.

**Tests.** `urgent/air/expiries.rs`, `expiry-put-back-repeats-records.py` and `lowered-expiry-fills-disk.py`.
