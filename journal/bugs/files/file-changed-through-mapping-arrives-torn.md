# A mapped file arrived torn

**Found by** a model's review of the code, on 0.6.0.

**How it showed.** A grid that changed through `mmap` arrived as a mixture of states, with a valid checksum.

**Cause.** The clients trusted its size and time.

**Fix.** They read it all again before the last piece, and compare.

**Cost.** A second read and two checksums for each file.

**Test.** `file-changed-through-mapping-arrives-torn`.
