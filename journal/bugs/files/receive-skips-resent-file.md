# `rille receive` skipped a file that was sent again

**Found by** a model tester.

**How it showed.** After plans A, B and A again, the program stayed on B, and nothing was said.

**Cause.** A file that is sent again while it is on its way keeps its id, and `receive` took each id once.

**Fix.** Without `--keep` it remembers nothing, since a saved file leaves the node. With it, it remembers the last file of each name.

**Cost.** None.

**Test.** `receive-skips-resent-file`, which fails on 498930fe.
