# The first limits on versions lost writes with wrong clocks

**Found by** a model tester, in the first version of [the limits](../../version-limits.md). No release had either.

| how it showed | cause | fix |
| --- | --- | --- |
| After `cp -a` of a backup, a write lost to a value that its node had shown, from a clock an hour ahead. | Only own versions ended the lease. | A teammate's bulk value above the limit is entered only after the lease has ended. Raising a time-sensitive ceiling ends it too. |
| A node got `chown -R` while its clock was a day ahead. All its later writes kept that lead. | The bound gave way to an epoch only during the hold. | It does in any boot that has met a teammate. |

**Cost.** A node that only receives values takes the extra fsync too. Values from a clock over a second ahead wait for one more commit.

**What is left.** A node whose clock is far below its bound gives that lead to what it writes before it meets a teammate.

**Tests.** `restored-write-loses-to-value-it-had-seen` and `chown-keeps-lead-of-corrected-clock` failed for the tester, and now held in ten runs of ten.
`a_write_beats_what_its_node_had_shown_before_a_restore_like_chown` adds a time-sensitive type, and was not run without the fix.
