# Passing a lost past stopped the sending of survivors

**Found by** a model tester of fixes.

**How it showed.** A node with a new disk and low versions wrote a warning and a value alone, its process restarted, and it wrote a second warning. The team then got only the second.

**Cause.** The broken invariant: *raising keeps the order that the node knows, so all that it has written since the fault goes above its past.* `outrank` ended the sending of every part of the node's own feeds, and published
only this boot's records again.

**Fix.** Survivors that are known to follow the fault are sent again first, under their old identities and new versions. Other survivors stay as they are, and go on being sent. A backup's survivors must not be raised, so
the disk notes the last boot that started with a known fault and no teammate's answer. A log that has never met a teammate counts too. A node that has had a survivor, or a later record, does not post the raised copy.

**Cost.** One table entry after a disk fault. Subscribers are told of a gap between a raised survivor and the next boot's first record, whose number follows the old version. As for this boot's records, the disk does not hold the raised versions, so the raised records do not survive another restart.
By reading, a token that had read two boots under their low versions gets the first again if its node restarts. That is the [known issue](../subscriptions/cursor-skips-warnings-of-new-disk.md) of a low mark.

**Test.** `survivors_go_above_the_past_with_the_records_that_follow_them` in `crates/core/tests/calls/urgent/air/low_versions.rs`, and for the guard
`the_survivors_of_a_backup_that_went_unnoticed_stay_below_later_writes`.
