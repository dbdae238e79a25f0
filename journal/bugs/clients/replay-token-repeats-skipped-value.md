# A replay's token does not pass its last value

**Found by** a model tester.

**How it showed.** The next replay gave the same record.

**Cause.** A key that the client itself has rewritten during both passes is read with `Get`. Its place lies beyond records that the replay has not given.

**Fix.** None tried. More passes only make it rarer, and passes without a limit need not end. The node would have to give the token a mark for that one value, as it does for a wanted one.

**Cost.** None.

**Test.** `replay-token-repeats-skipped-value`, which is expected to fail.
