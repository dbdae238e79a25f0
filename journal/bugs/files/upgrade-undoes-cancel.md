# An upgrade undid a cancel

**Found by** a model tester, on e736d685.

**How it showed.** A node of 0.6.0 was killed just after a cancel, and sent the file once it was upgraded. The fix of `lost-copy-is-called-cancelled` had caused this.

**Cause.** The new flag was read as unset in an old state.

**Fix.** In such a state, missing bytes keep their old meaning.

**Cost.** None.

**Test.** `upgrade-undoes-cancel`, which the tester saw fail.
