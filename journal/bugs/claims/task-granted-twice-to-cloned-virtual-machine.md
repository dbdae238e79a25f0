# A cloned virtual machine was granted its original's task

**Found by** a model that read the manual's assumptions.

**Cause.** Hosts give a clone a new MAC address, but from the locally administered range, which the fingerprint left out because some boot loaders draw one at each boot. The machine's UUID is only for root.

**Fix.** Such an address counts if it is the permanent one of a paravirtual card. No virtual machine was cloned to try it: the test is on a made-up `/sys`.

**Cost.** A virtual machine whose every card gets a new address needs `rille resume --claims` once.

**Test.** `a_cloned_virtual_machine_differs_by_the_address_that_its_host_gave_it`.

## Still open: a copy that differs in nothing

`task-granted-twice-to-identical-copy` shows it. There are two cases.

- **The copy was made after the grant.** In one history the machine loses power and boots again. In the other its image boots while it runs on out of range. The new boot has the same disk, devices and frames in both, and must get its task back unattended in the first. No design tells them apart.
- **It was made before.** An intact disk has promised every ballot that its node ever sent, so an own ballot of another boot above the saved promise proves a restore or a clone. The task could then wait for the operator, unless the earlier boot is known to have stopped:
  by a physical machine's serial number, or within one boot of the kernel by its process. That was designed and not built. It costs the operator's word after each disk fault of a virtual machine that holds tasks, which the audit would have to give too.
