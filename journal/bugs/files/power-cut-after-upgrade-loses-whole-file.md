# A power cut after the upgrade lost a whole file

**Found by** two model testers, before its release: one by reading, and one with a cut inside the fsync.

**Cause.** States have gained fields, and one is amended in place. So that of 0.8.0 grew, and a cut could keep the new bytes with the old length. If the origin had forgotten the file, nothing could mend its state.

**Fix.** A state of another length is replaced. Only a disk that has no room for that still has it lengthened.

**Test.** `power-cut-after-upgrade-loses-whole-file`. The tester's form cut only in `fdatasync`, which the fix no longer calls, so it now cuts in `fsync` too.
