# The gap after an origin's old image was at an acknowledged place, or was missing

**Found by** the swarm, in seed 70303 of `--focus disks`. A model found the missing gap while tracing that.

**How it showed.** A named cursor had read boot A of a time-sensitive `all` stream up to 75, and then boot B. The origin went back, unnoticed, to an image
from A's record 71. The cursor got a gap at A's 71. No record came twice, but a program that skips the places it has handled would have skipped the gap.

If the image ended exactly at a token's mark of A, there was no gap at all, though B's last records were lost.

**Cause.** The broken assumption: *a first record names the last boot that a subscriber has read.* A's mark was dead and had gone, so the subscription took A for unread, and closed it.
With the mark still there, it took A's end for the subscriber's place.

**Fix.** A subscription remembers the marks that it has dropped, and closes no boot that it has passed. A first record follows without a gap only if no boot with a mark
came after the one that it names. In both cases the gap is now just before the new record.

That boot's records tell the order while the board has any, and versions after that. Versions alone gave a gap for nothing after a new disk, in two tests.

**What stays.** A token or cursor that is resumed without A's mark still gets its gap at A's end. It looks like one that has never read A, for which that gap keeps A's records from coming late.
Versions can give a gap for nothing after a lost disk, or hide one if B's were the lower.

**Tests.** Those of old images in `crates/core/tests/calls/urgent/air/marks.rs`.
