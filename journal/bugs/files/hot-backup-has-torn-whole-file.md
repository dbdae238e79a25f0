# A restored node called a torn file whole

**Found by** a model tester.

**How it showed.** `receive` failed, though the origin still had the file.

**Cause.** A saved `whole` was believed for good.

**Fix.** While the origin keeps the file, each boot checks it before the first hand-over, and fetches it again if it is wrong.

**Cost.** One more checksum of such a file.

**Test.** `hot-backup-has-torn-whole-file`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
