# A file that a relay carried was given up

**Found by** a model tester, on e736d685.

**How it showed.** The recipient threw its chunks away. The fix that made `lost` final had caused this.

**Cause.** Only voters and members were waited for.

**Fix.** A recipient also waits until it has met each unretired relay since it learned of the loss.

**Cost.** A relay that is never its neighbour keeps the file `receiving`. Status names that, and declining the file ends it.

**Test.** `file-on-relay-is-given-up`, which the tester saw fail.
