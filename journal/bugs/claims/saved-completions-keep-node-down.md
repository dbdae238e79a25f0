# Completing its tasks filled a node's disk for good

**Found by** a model tester. A node on 12 MiB accepted 5,000 long names, completed them, failed a commit and never started again.

**Cause.** Endings repeated each name, and each boot opened a round for all of them in one commit. Beneath that, appends to the checkpoints took the room that their rewrite needed, and a rewrite could not use the reserve. So they grew until the disk was full.

**Fix.** An ending lies in its task's entry, and rounds open in batches. A rewrite may use half of the reserve, and is done at once when room is short (`log/condense`). Names are admitted against the disk without the other half. If bloated checkpoints have already filled a disk, the start removes one to rewrite both. [The design](../../claims-on-full-and-old-disks.md).

**Cost.** A small disk takes 2 MiB less of names.

**What is left.** A disk on which 0.8.0 has saved so many endings that its table no longer fits four times needs more room once. The script's disk is one: it stayed down after an upgrade in 2 runs of 2.

**Tests.** `saved-completions-keep-node-down`, `checkpoints_of_a_busy_table_do_not_fill_a_small_disk` and `claims/src/tests/room.rs`.
