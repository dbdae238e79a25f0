# Completing its tasks filled a node's disk for good

**Found by** a model tester. A node on 12 MiB accepted 5,000 long names, completed them, failed a commit and never started again.

**Cause.** Endings repeated each name, and each boot opened a round for all of them in one commit. Beneath that, appends to the checkpoints took the room that their rewrite needed, and a rewrite could not use the reserve. So they grew until the disk was full.

**Fix.** An ending lies in its task's entry, and rounds open in batches. A rewrite may use half of the reserve, and is done at once when room is short (`log/condense`). Names are admitted against the disk without the other half. If bloated checkpoints have already filled a disk, the start removes one to rewrite both. [The design](../../claims-on-full-and-old-disks.md).

A second model's test claimed until `DiskFull`, and the node died again. A reboot's renewals did the same, to its teammates too.
The disk's size had counted the reserve twice, renewals made entries larger, and for 10 s after a start claim messages were kept for subscribers that never read them.
Now each entry is charged for its renewal, saves each ballot once, and a full disk takes no window of messages before the last is pruned.

**Cost.** 12 MiB take 5,300 long names, where they took 7,500.

**What is left.** A disk on which 0.8.0 has saved so many endings that its table no longer fits four times needs more room once. The script's disk is one: it stayed down after an upgrade in 2 runs of 2.

**Tests.** `saved-completions-keep-node-down`, `completions-at-name-limit-keep-node-down`, `reboot-at-name-limit-fills-disks`, `reboots-take-down-node-full-of-records`, `checkpoints_of_a_busy_table_do_not_fill_a_small_disk` and `claims/src/tests/room.rs`.
