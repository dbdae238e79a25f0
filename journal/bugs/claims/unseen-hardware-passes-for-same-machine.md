# Hardware that a boot could not see passed for the same machine

**Found by** a model that read the code.

**Cause.** Two fingerprints differ only in a source that both have. So a cloned disk whose robot, or whose original, showed no serial number was granted the original's task.

**Fix.** A boot that hears of a fingerprint of its node which its disk lacks needs proof of the same machine: the kernel's boot, or a serial number or address that both have seen themselves. A board's name is none.
Otherwise its calls about tasks wait for the operator. It still votes, so the team goes on. A sleep needs no proof, since the disk knows the last fingerprint.

Waiting only while the node holds a task was considered, and is not exact: the other robot's grant may be under way.

**Cost.** A machine that shows no hardware needs `rille resume --claims` after it has both lost its disk and rebooted.

**What is left.** A copy of a running node knows the last fingerprint. If it sees no hardware, it passes for a reboot. The original then stops answering once it hears of it.
And [a virtual machine with the same addresses](task-granted-twice-to-cloned-virtual-machine.md) has the proof. Not counting guests' addresses would close that for clones of a stopped machine,
but every virtual machine would then need an operator after a restore. A lock on the host would only hide the script that stands in for the clone. Neither was built.

**Tests.** `hardware_that_either_boot_cannot_see_does_not_make_a_copy_the_original` and `sleeps_need_no_evidence_and_lost_disks_only_one_piece`, on made-up fingerprints. The first was seen to fail without the fix.
