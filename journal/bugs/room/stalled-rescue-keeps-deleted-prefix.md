# One value that waited to be rescued kept a deleted prefix's room

**Found by** a model tester of [the mend before it](rescue-overfills-full-node.md). It was never released.

**How it showed.** A slow rover had less room than one of its later values takes. It freed none of the 20 MB of a teammate's tiles under the deleted prefix.

**Cause.** The sweep stopped at that value.

**Fix.** It goes on removing what needs no rescue, and returns to that value once there is room. Open (`--two`): a teammate's next deletion of a prefix waits for that sweep, though it would free the room. 0.8.0 freed it, and lost the value.

**Test.** `tests/bugs/fixed/stalled-rescue-keeps-deleted-prefix.py`.
