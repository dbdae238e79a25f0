# Two robots held a task under one fencing number

**Found by** a model that read the journal against the manual's assumptions. Two robots whose SD cards have one CID, and nothing that differs, were both told number 1. A clone that differed only in its network cards got the task with no warning.

**Cause.** A disk's serial number counted as proof that the last run had ended, which spared the boot its takeover and its renewals.

**Fix.** Only the same boot of the kernel does so now. Hardware still decides whether a disk that is behind waits for the operator. Status names a replaced card while the node has tasks, until `rille resume --claims`.
A boot that hears answers to steps which it has not taken stops as a copy. [The reasons, and what no node can tell](../../endings-and-renewals.md#renewing-at-every-reboot).

**Cost.** After a reboot, each held task takes a round and a higher number, and the first claim waits for the takeover. With 1,000 tasks on five nodes at 1 Mbit/s, a model's test measured 442 kB and 5.8 s until `my_tasks`, against 6 kB and 0.3 s.

**Tests.** `counterfeit-clone-shares-fencing-number`, `counterfeit_serial_numbers_do_not_give_a_clone_its_originals_fencing_number` and `a_copy_of_a_running_nodes_memory_is_not_given_its_twins_grant`.
