# A small batch held up every pose behind a large write

**Found by** a model tester. A batch of a pose and a tiny scan came while a scan of 15 MB was being saved. With an fsync of 40 ms, a fifth of the node's poses were late, by up to 1.4 s.

**Cause.** A run is written in order. So the batch waited for the scan, and later poses for the batch. The scan went on at 1 MiB a commit, which is meant to let poses pass.

**Fix.** A write that a small write's time-sensitive record waits for is finished in one commit.

**Cost.** That commit has up to 17 MiB for each such write. On a disk that needs over 400 ms for it the poses are still late, though less so. Letting them pass the batch would change the order of a client's calls.

**Tests.** `a_large_write_ends_at_once_when_a_pose_waits_behind_it`, which fails without the fix. The tester's timed script failed in 3 of 3 before, and held in 5 of 5 after. It is not kept, since a busy host could fail it.
