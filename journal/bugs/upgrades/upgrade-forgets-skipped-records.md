# After the upgrade, `wait_received` said True for a node that had skipped the record under 0.4.0

**Found by** a model tester of the operator's tools. It is what [received-by-newcomer-as-gap](../teams/received-by-newcomer-as-gap.md) had left.

**How it showed.** A rover was added under 0.4.0, after a tile had been pruned. After the upgrade, a wait for that rover to have the tile succeeded.

**Cause.** Older formats do not note which bytes were skipped, and the missing note was taken for none.

**Fix.** The upgrade notes each void of an `all` run that does not stand for a loss. It voids that format's acknowledgements anyway, so the origin hears of the note with the next one.

**Cost.** Named waits in those stretches ask the named node. Voids of `latest` runs do not show why they are there, and get no note.

**Test.** `a_newcomer_has_not_received_what_it_skipped_before_the_upgrade` in `crates/core/tests/calls/upgrades.rs`.
