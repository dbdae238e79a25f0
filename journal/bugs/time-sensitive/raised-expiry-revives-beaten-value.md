# Raising an `expiry` past 10 s brought back a value that had lost

**Found by** a model tester of the fixes for restarts.

**How it showed.** a wrote "go" and read b's "stop". It restarted with an `expiry` of 20 s in place of 10 s, and read "go".

**Cause.** The present file chose the rule, so the node trusted floors that its last boot had not saved.

**Fix.** A read now heeds the floors and the [traces](brief-loser-returns-after-restart.md) that are on the disk, whatever the file says.

**Test.** `a_raised_expiry_brings_back_no_value_that_has_lost` in `crates/core/tests/calls/urgent/air/survivors.rs`. It was written after the fix. The tester's script fails before that, and holds with it.
