# One of two groups out of hearing took most of the air

**Found** [long ago](../../late-tail.md), and left. A change in the digests' timing then made `groups_that_never_hear_each_other_both_get_air` fail, with 1,072 kB against 311.

**Cause.** The group that sends less waits longer for the other, and so yielded ever more.

**Fix.** That of 569afb7e, which had been left out: waits for strangers count by the group's own load, up to two.

| | without | with |
| --- | --- | --- |
| Growth of one node's disk in 19 s, least and most of 20 seeds | 0.8 to 2.9 MB | 1.3 to 2.2 MB |
| `kestrel-short`, seeds 1 to 3: picture | 85.3, 78.9, 76.8 | 85.3, 79.0, 76.7 |
| Delivered | 82.9, 68.0, 62.4 | 84.1, 67.5, 61.3 |
| Delivered to the worst node | 72.7, 51.6, 40.5 | 72.2, 46.9, 40.2 |

No record was late in those runs. No whole shift was played.
