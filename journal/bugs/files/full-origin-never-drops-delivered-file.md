# A full origin kept a delivered file

**Found by** a model tester.

**How it showed.** It kept 65 MB and refused writes.

**Cause.** The note "delivered" needed room, and came before the removal of the copy.

**Fix.** If that note lacks room, the copy is emptied first.

**Cost.** None.

**Test.** `full-origin-never-drops-delivered-file`. The tester saw it fail on 6bbf6871, before the fix. It held in nine runs of ten. In the tenth its set-up failed, since the file had not arrived within 30 s. It now waits until all is queued before it fills the disk.
