# Renewals used up the reserve of a disk that others had filled

**Found by** a model tester. With names of 20 bytes and no budget, the node stayed down at the fifth reboot with 2,000 tasks. With a budget of 16 MiB it was the seventh or eighth with 300 tasks.
A sound rover's reboots took full teammates down too.

**Cause.** The reserve's file had become the tail. Since [a sealed segment keeps its length](../../sealed-length.md), the seal that was to free the last quarter padded it instead. So no checkpoint fitted, and nothing was reclaimed.
And rounds went on until no room at all was left.

**Fix.** [The design](../../rounds-wait-for-room.md).

**Cost.** Two more syncs in a seal on a full disk.

**Tests.** `reboots-take-down-node-on-disk-that-others-filled`, `renewals_go_on_where_other_files_have_filled_disks`, `renewals_wait_for_room_while_a_program_takes_all_that_is_freed` and `a_renewal_that_waits_for_room_confirms_no_old_number`.
