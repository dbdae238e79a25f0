# A cloned virtual machine was granted its original's task

**Found by** a model that read the manual's assumptions.

**Cause.** Hosts give a clone a new MAC address, but from the locally administered range, which the fingerprint left out because some boot loaders draw one at each boot. The machine's UUID is only for root.

**Fix.** Such an address counts if it is the permanent one of a paravirtual card. No virtual machine was cloned to try it: the test is on a made-up `/sys`.

**Cost.** A virtual machine whose every card gets a new address needs `rille resume --claims` once.

**Test.** `a_cloned_virtual_machine_differs_by_the_address_that_its_host_gave_it`.

## A copy that differs in nothing

**Made before the claim.** A boot knows from its disk which grants it may have asked for. Any other grant of its node, or a ballot of its node above its promise, shows a restore or a clone.
It then needs proof that the last run has ended: a real machine's serial number, or the same boot of the kernel with no other process on the node's path. Each node holds an abstract socket that is named after its path,
since the directory's lock moves with the directory. Without proof its calls wait while the node holds a task. Claims also wait for the recovery: in the first version, the clone's own early claim made the original's grant pass for its own.

**Cost.** A virtual machine that holds tasks needs `rille resume --claims` after it has both had a disk fault and rebooted. In exchange, a machine without serial numbers no longer does if it holds none.

**Tests.** `a_clone_is_not_given_what_its_original_was_granted_after_the_cloning` was seen to fail without the check. `power_cuts_of_virtual_machines_amid_contested_claims_need_no_operator` plays 300 seeds.
`task-granted-twice-to-identical-copy`, also with `--machine`, held in ten runs of ten. No real virtual machine was cloned.

**What no design can tell.** The copy is made after the claim. In one history the machine loses power and boots again. In the other its image boots while it runs on out of range.
The new boot has the same disk, devices and frames in both, and must get its task back unattended in the first. It now gets it [under a higher number](../../endings-and-renewals.md).

**What is left, by the code.** A clone whose first boot recovered without hearing of the grant trusted its next start under the same kernel, until [the takeover](task-granted-twice-to-clone-that-claims-out-of-range.md). And a process in another network namespace does not hold the path for this one.
