# A late acknowledgement moves a cursor back after a restore

**Found by** a model tester, in a record check. Two workers share a cursor, and their node is restored from a backup. One acknowledges a record that the node has written since.
The other then acknowledges its token from before the restore, while the node has yet to be refilled. The new record comes again, though "a cursor never moves back" (P3).

**Cause,** from reading. `merge` in `crates/core/src/subscription/cursors.rs` drops each mark that the new token implies. For a boot that the disk does not know, `has_replaced` in `links.rs` takes every mark whose chain has the same first boot for implied.
A restored disk branches from that same chain, so the marks of its own new boots go too. In the random team it happened again 20 s after the refill, probably for a boot that was lost for good.

One more random team had acknowledged records of a *teammate* again after such a restore, with both marks of a break. A late token had probably put an older mark back. That has no script.

**Fix.** A mark stays if it is known to lie on another branch: it is of this boot, it follows a fault and the unknown boot follows none, or this disk has written it since its last fault.

**After a teammate's second restore,** a node that knows none of the lost boots still could not tell the branches apart, since a link says only whether its boot follows some fault. Keeping the mark would repeat the rest of its boot in the other case.
So the mark now stays with a flag, `MAY_BE_REPLACED`. It counts as far as it goes, and the rest of its boot waits for teammates' answer, as it did without the mark. Ranks in links had no room.

**Test.** `late-acknowledgement-moves-cursor-back`, and `a_token_of_lost_boots_takes_no_later_branch_out_of_a_cursor`. The second restore has `a_cursor_keeps_the_branch_of_a_teammates_second_restore`, and the other case `a_cursor_repeats_nothing_of_a_boot_that_a_token_of_unknown_boots_has_passed`.
