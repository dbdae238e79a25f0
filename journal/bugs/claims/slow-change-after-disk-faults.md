# A change of `disk_faults` is slow after disk faults on a slow radio (open)

**Found by** the swarm, in seed 51005636 of `--focus disks`.

**How it shows.** Five nodes share 53 kbps without broadcast, and two of them lose or restore their disks several times in 44 s. A call at a third
that changes `disk_faults` is answered 23.5 s after the team is together again. The checker allows 20 s. The answer is right.

**Cause.** Traced only in part. The two nodes first recover their votes: their `Mine` calls are answered at 60.8 s and 63.9 s, and the change at 68.5 s.
The nodes do not stand still meanwhile. They send 845 frames of 101 kB, which is two thirds of the radio's rate, and 41 kB of that is bulk, claim messages included.
It may share its cause with `slow-claim-after-disk-faults`. No fix was tried.

**Test.** `crates/sim/tests/sim/still_late.rs` plays `late/slow-change-after-disk-faults.toml`, and expects it to fail.
