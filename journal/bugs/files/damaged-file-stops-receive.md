# One damaged file stopped `rille receive`

**Found by** a model tester.

**How it showed.** `receive --no-follow` hung, saved no other file, and said nothing.

**Cause.** A whole file that fails its check is fetched again, and the call for it waits for its origin.

**Fix.** `receive` watches the file's state during the call. It names a damaged one, goes on, and takes it when it is whole again.

**Cost.** Four small calls a second while a large file is saved.

**Test.** `damaged-file-stops-receive`, which fails on 498930fe.
