# Each promotion of a relay started an epoch

**Found by** a model tester of the operator's tools.

**How it showed.** A member that had once had a new disk became a relay and a member again. An absent rover's later write then lost to an earlier one.

**Cause.** A relay starts no epoch for its faults, so a promotion made up for any fault that the disk had ever had.

**Fix.** A node that becomes a relay notes its incarnation, unless a fault still waits for its epoch. Only a later fault counts at the promotion.

**Cost.** None.

**Tests.** `a_fault_that_has_had_its_epoch_starts_none_when_its_node_ceases_to_be_a_relay` failed without the fix. The script of this name held in ten runs of ten.
