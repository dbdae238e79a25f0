# A full observer stopped forwarding

**Found by** a model tester of roles.

**How it showed.** With a member switched off, 18 of 60 tiles crossed an observer of 4 MiB between two voters.

**Cause.** The observer kept all that the absent member lacked, though no promise rests on its copy.

**Fix.** Once key records have no room, it prunes what the keepers in reach have acknowledged. A member that returns behind it [recalls](../../recalls.md) that.

At first that also took its own records, and those that it had confirmed as a member, which left a replicated record on one disk. I found that by reading. Both now stay, which `a_full_observer_prunes_no_copy_on_which_a_records_replication_rests` shows.

**Cost.** A full observer that later drives to the absent node has less to give it.

**Tests.** `an_observer_that_is_full_for_an_absent_member_goes_on_forwarding_and_later_serves_that_one` failed without the fix. The script of this name held in ten runs of ten.
