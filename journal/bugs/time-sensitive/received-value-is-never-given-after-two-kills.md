# A received value was never given after two kills

Found by a model tester, in the first form of [unsaved values](../../unsaved-values.md). No release had it in this form.

**How it showed.** On fast disks, a reader was down after a crash. A writer saved a value that lives for 10 s, and was killed a second later. Both started again. `wait_received` said that the reader had the value, and the reader never gave it.

**Cause.** Every crash cast doubt on the brief survivors, though nothing had left that disk unsaved. And a node confirmed a value that it withheld.

**Fix.** Values leave unsaved only under a durable permit, which a slow commit brings about, and only a crash under that casts doubt. A node confirms no brief value that it withholds, so the wait ends as expired.

**Cost.** The first stall of a disk in ten minutes, or in a boot, makes poses late, as it did before. On a slow disk the value is still withheld, since nothing tells whether the reader has seen a successor.

**Tests.** `a_wait_says_that_a_reader_has_a_survivor_just_if_that_gives_it`, and `received-value-is-never-given-after-two-kills`.
