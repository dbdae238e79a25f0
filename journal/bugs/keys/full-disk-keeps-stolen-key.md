# A full disk kept the old key in use

**Found by** a model tester.

**How it showed.** `rille key end` failed, and the lost rover read on.

**Cause.** The list of revoked keys had to be written first.

**Fix.** The old key is removed in any case, and the list is tried again in the freed block.

**Cost.** None.

**Test.** `full-disk-keeps-stolen-key`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
