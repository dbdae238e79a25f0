# A promoted observer never got what it had declined

**Found by** a model tester of roles.

**How it showed.** An observer that began with `--from-now` was made a member, and had 0 of 20 records that both voters held.

**Cause.** The declined ranges outlasted the role.

**Fix.** A voter or member needs them again, as far as it has not pruned past them. A test that demanded the gap now demands the records.

**Cost.** The promoted node is sent that history.

**Test.** `an_observer_that_becomes_a_member_gets_what_it_has_declined`, and the script of this name.
