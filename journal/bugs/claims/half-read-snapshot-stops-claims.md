# A half-read snapshot on a full disk stopped all claims

**Found by** a model, when a few more bytes in the table made `a_voter_is_refilled_at_the_limit_of_names` fail. One of sixteen sizes of disk showed it.

**Cause.** A node with room keeps the pieces of an unfinished message, so that a restart can read them again. It let them go only when a further piece came.
If its disk filled meanwhile, it took no further piece until it had pruned those. Its full teammates take messages in step with it, so they stopped too.

**Fix.** A full node lets them go before it prunes, whether or not a piece has come.

**Test.** `a_voter_is_refilled_though_its_disk_fills_in_the_middle_of_the_snapshots`, which fails without the fix.
