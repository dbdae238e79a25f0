# A refilled node took an old token for another disk fault

**Found by** a model tester.

**How it showed.** After a wipe, a refill and a clean restart alone, reads failed with `CatchingUp`, and tokens repeated all values.

**Cause.** A subscriber's mark lay beyond what teammates had brought back of a lost boot. Only a stored query kept it from counting as a new sign, and the refill had ended that.

**Fix.** A mark beyond a boot is no sign once teammates have shown that the disk had lost that boot's end.

**Cost.** None.

**Test.** `a_mark_beyond_a_boot_that_teammates_have_brought_back_shows_no_further_fault`, and the script of this name.
