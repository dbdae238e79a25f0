# Compaction and seals spent the room that was kept for poses

**Found by** a model tester of the host (`compaction-takes-the-reserve`, `seal-gives-up-room-ahead`).

**How it showed.** Root filled an ext4 disk. A node that ran as another user, and had history to prune, was down within a second, also after a restart. So was one whose
tail had been sealed with 280 kB free, or while the disk was filling.

**Cause.** The broken invariant: *only small commits spend the [tail's room ahead](root-fills-disk-reserve-is-useless.md).* Compaction counted that room and half of the reserve,
and what it freed went to root's share. A seal gave the room up by a figure that could be half a second old, and the next tail took all of 2 MiB or none, some commits later.

**Fix.**

- A log with room ahead looks at the free space again before a seal or a move, and compaction counts only that. If half of the reserve would do, it is given back first, which shows whether it is of use.
- A new tail takes its room as it is made. If the disk has filled since the seal, the reserve's file becomes the tail. Without this, the tester's control still failed in 2 of 5 runs.
- The tail tops its room up with as much as is free, before the reserve does.

**Cost.** On a disk that root has filled, half of the reserve is given back to no effect, and only segments that hold nothing are reclaimed.

**Test.** `tests/bugs/fixed/upkeep-takes-the-room-of-poses.py`. A disk that fills in the middle of a seal is a race, which only the tester's control plays.
