# A full node that had restarted gave none of its whole files

**Found by** a model tester.

**How it showed.** `rille receive` hung while the file was listed as whole.

**Cause.** A file is checked once in each boot before it is given. The worker took no check's result while a step was failing, and on a full disk one always is.

**Fix.** It takes the results at any time.

**Cost.** None.

**Test.** `full-restarted-node-gives-no-file`, which fails on 498930fe.
