# A cursor's file was garbled after a full disk

**Found by** a model tester.

**How it showed.** `rille sub --cursor --json >> FILE` left part of a line. The next run wrote that record directly behind it, and passed it.

**Cause.** Nothing took a cut line back, or looked at the file's end.

**Fix.** A failed write truncates the file to the line's start, unless another program has written since. A file that ends within a line gets a line feed first. That line may not be ours, so it stays.
A first try did that with a program too, and a model tester found line feeds in that program's binary output.

**What remains.** A filter behind a pipe loses what it has read when it dies. One that has passed a line on and one that has not leave the same empty pipe, and then close it. Holding the cursor back by some lines would only guess at its buffer. `sub -- PROGRAM` loses nothing.

**Test.** `cursor-file-is-garbled-after-full-disk`, also `--cut`, and `sub-adds-line-feed-to-programs-output`.
