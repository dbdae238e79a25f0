# A record that was too large for an observer jammed it

**Found by** a model tester of roles.

**How it showed.** After a record of 6 MiB, an observer with 4 MiB got no bulk of any type.

**Cause.** Only keepers limit a record's size, and the observer neither skipped its part nor dropped it.

**Fix.** A guest that has no room declines a record above a quarter of its budget, as `--from-now` does history, and so still carries it for others. That goes for values on relays too. Nobody sends it a copy of such a value. Refusing the write would not help an observer that is added later.

**Cost.** A voter or member whose budget is too small for a record that was written before it joined still stalls.

**Test.** `a_guest_passes_on_a_record_that_is_too_large_for_it_and_goes_on`, and the script of this name.
