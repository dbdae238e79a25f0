# A teammate drops a new disk's survivor, and acknowledges it (open)

**Found by** a model tester who reviewed the fix that keeps raised versions.

**How it shows.** A node on a new disk writes "rockfall", restarts cleanly, and writes "dust". A teammate that has a record of the old disk delivers a gap and "dust". `wait_received` for "rockfall" is true.

**Cause.** `is_outdated` drops the survivor, whose version is below the old disk's. Only records of the feed's own boot are lifted. Once "dust" has been posted, the raised copy is outdated too, and `save` confirms it from the feed.

**Why it stays.** It was not reached. A survivor's birth could date its boot for `lift`, but the boot after it must then be lifted above that one, which `Versions::highest` cannot tell.

**Test.** `tests/bugs/open/teammate-drops-new-disks-survivor.py` is expected to fail.
